import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Stands for a long link: listens on ports of 127.0.0.2, and passes each connection on to the same port of 127.0.0.1. It loses nothing, and
 * limits no rate. Its arguments are the round trip in milliseconds, and the ports.
 */
final class DelayingProxy {
    /** No bytes stand for the end. */
    private record Piece(long dueNanos, byte[] bytes) {}

    public static void main(String[] arguments) throws IOException {
        long oneWayNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(arguments[0])) / 2;
        for (String port : Arrays.asList(arguments).subList(1, arguments.length)) {
            ServerSocket listener = new ServerSocket(Integer.parseInt(port), 0, InetAddress.getByName("127.0.0.2"));
            new Thread(() -> serve(listener, oneWayNanos)).start();
        }
    }

    private static void serve(ServerSocket listener, long oneWayNanos) {
        while (true) {
            try {
                Socket near = listener.accept();
                Socket far = new Socket("127.0.0.1", listener.getLocalPort());
                pass(near, far, oneWayNanos);
                pass(far, near, oneWayNanos);
            } catch (IOException e) {
                System.err.println(e);
            }
        }
    }

    private static void pass(Socket from, Socket to, long delayNanos) throws IOException {
        to.setTcpNoDelay(true);
        BlockingQueue<Piece> onTheWay = new LinkedBlockingQueue<>();
        new Thread(() -> read(from, onTheWay, delayNanos)).start();
        new Thread(() -> write(onTheWay, to)).start();
    }

    private static void read(Socket from, BlockingQueue<Piece> onTheWay, long delayNanos) {
        byte[] buffer = new byte[256 << 10];
        try {
            for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
                onTheWay.add(new Piece(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
            }
        } catch (IOException closed) {
            // The end is passed on, whatever its cause.
        }
        onTheWay.add(new Piece(0, new byte[0]));
    }

    private static void write(BlockingQueue<Piece> onTheWay, Socket to) {
        try (to) {
            for (Piece piece; (piece = onTheWay.take()).bytes.length > 0; ) {
                TimeUnit.NANOSECONDS.sleep(piece.dueNanos - System.nanoTime());
                to.getOutputStream().write(piece.bytes);
            }
        } catch (IOException | InterruptedException closed) {
            // Closing the socket ends the other direction too.
        }
    }
}

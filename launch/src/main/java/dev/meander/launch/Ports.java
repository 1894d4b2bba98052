package dev.meander.launch;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Addresses of the form {@code host:port}. */
public final class Ports {
    // Below the ports that the system gives to outgoing connections, which on Linux start at 32768.
    private static final int LOWEST = 10_000;
    private static final int SPAN = 20_000;

    private static final Set<DatagramSocket> CLAIMS = ConcurrentHashMap.newKeySet();

    private Ports() {}

    static String loopback(int port) {
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("ports run from 1 to 65535, and the cluster would need " + port);
        }
        return "127.0.0.1:" + port;
    }

    /** One that stays free until a process of the cluster takes it, some seconds later. */
    public static String anyFree() {
        int first = ThreadLocalRandom.current().nextInt(SPAN);
        for (int i = 0; i < SPAN; i++) {
            int port = LOWEST + (first + i) % SPAN;
            if (claim(port)) {
                return loopback(port);
            }
        }
        throw new LaunchException("no port is free from " + LOWEST + " to " + (LOWEST + SPAN - 1));
    }

    /** Holds the UDP port of the same number until this process ends, so that no other cluster chooses it meanwhile. */
    static boolean claim(int port) {
        try {
            DatagramSocket token = new DatagramSocket(port, InetAddress.ofLiteral("127.0.0.1"));
            if (isFree(loopback(port))) {
                return CLAIMS.add(token);
            }
            token.close();
            return false;
        } catch (SocketException taken) {
            return false;
        }
    }

    static boolean isFree(String address) {
        try (ServerSocket socket = new ServerSocket()) {
            HostAndPort parts = HostAndPort.fromString(address);
            socket.bind(new InetSocketAddress(parts.getHost(), parts.getPort()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    /** A name that does not resolve may do so later, so this fails as I/O does, and not as a bad option. */
    static void requireKnownHosts(@Nullable String... addresses) throws IOException {
        for (String address : addresses) {
            if (address != null && !address.isEmpty()) {
                try {
                    var _ = InetAddress.getByName(
                            HostAndPort.fromString(address).getHost());
                } catch (UnknownHostException e) {
                    throw new IOException("cannot listen on " + address + ": unknown host");
                }
            }
        }
    }

    static void requireAddress(String address) {
        if (!HostAndPort.fromString(address).hasPort()) {
            throw new IllegalArgumentException("an address is HOST:PORT, not " + address);
        }
    }
}

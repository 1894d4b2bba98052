package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A runtime that records what happens on its links, for a test's thread to wait on. */
final class Probe implements Link.Handler, AutoCloseable {
    final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    final BlockingQueue<String> closed = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> uncaught = new LinkedBlockingQueue<>();
    final NettyRuntime runtime;
    volatile BiConsumer<Link, Message> onMessage = (link, message) -> received.add(message);

    Probe(Security security) {
        runtime = NettyRuntime.start("probe", security, uncaught::add);
    }

    static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    static <T> T next(BlockingQueue<T> events) throws InterruptedException {
        T event = events.poll(20, TimeUnit.SECONDS);
        assertThat(event).as("an event within 20 s").isNotNull();
        return event;
    }

    int listen() throws IOException {
        int port = freePort();
        run(() -> runtime.listen("127.0.0.1:" + port, this));
        return port;
    }

    Link dial(int port) {
        return ask(() -> runtime.connect("127.0.0.1:" + port, this));
    }

    Link open(int port) throws InterruptedException {
        dial(port);
        return next(opened);
    }

    void run(Runnable task) {
        CompletableFuture.runAsync(task, runtime).join();
    }

    <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, runtime).join();
    }

    @Override
    public void opened(Link link) {
        opened.add(link);
    }

    @Override
    public void received(Link link, Message message) {
        onMessage.accept(link, message);
    }

    @Override
    public void closed(Link link, String reason) {
        closed.add(reason);
    }

    @Override
    public void close() {
        runtime.close();
        assertThat(uncaught).isEmpty();
    }
}

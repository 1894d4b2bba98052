package dev.meander.launch;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Addresses of the form {@code host:port}. */
final class Ports {
    private static final Set<Integer> HANDED_OUT = ConcurrentHashMap.newKeySet();

    private Ports() {}

    static String loopback(int port) {
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("ports run from 1 to 65535, and the cluster would need " + port);
        }
        return "127.0.0.1:" + port;
    }

    static String anyFree() {
        while (true) {
            try (ServerSocket socket = new ServerSocket()) {
                socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
                if (HANDED_OUT.add(socket.getLocalPort())) {
                    return loopback(socket.getLocalPort());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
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

    static void requireAddress(String address) {
        if (!HostAndPort.fromString(address).hasPort()) {
            throw new IllegalArgumentException("an address is HOST:PORT, not " + address);
        }
    }
}

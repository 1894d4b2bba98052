package dev.meander.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names the machine that this process runs on. */
final class ThisMachine {
    /** Equal in all processes under one running kernel, containers included, and never 0. */
    static final int ID = name().hashCode() | 1;

    private ThisMachine() {}

    private static String name() {
        try {
            return "Linux".equals(System.getProperty("os.name"))
                    ? Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                    : InetAddress.getLocalHost().getHostName();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot tell which machine this is", e);
        }
    }
}

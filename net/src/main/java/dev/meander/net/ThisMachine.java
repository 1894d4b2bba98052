package dev.meander.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** The machine that this process runs on. */
final class ThisMachine {
    private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));

    /** Equal in all processes under one running kernel, containers included, and never 0. */
    static final int ID = name().hashCode() | 1;

    /** All of them, where Java counts only those that a container's quota or an affinity mask leaves it. */
    static final int CORES = cores();

    private ThisMachine() {}

    private static int cores() {
        try {
            return LINUX
                    ? (int) Files.readAllLines(Path.of("/proc/stat")).stream()
                            .filter(line -> line.matches("cpu\\d+ .*"))
                            .count()
                    : Runtime.getRuntime().availableProcessors();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot count this machine's cores", e);
        }
    }

    private static String name() {
        try {
            return LINUX
                    ? Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                    : InetAddress.getLocalHost().getHostName();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot tell which machine this is", e);
        }
    }
}

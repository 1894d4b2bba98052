package dev.meander.net;

import dev.meander.protocol.Loop.Uptime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The machine that this process runs on. */
final class ThisMachine {
    private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));

    /** Equal in all processes under one running kernel, containers included, and never 0. */
    static final int ID = name().hashCode() | 1;

    /** All of them, where Java counts only those that a container's quota or an affinity mask leaves it. */
    static final int CORES = cores();

    private static final long BOOT = LINUX ? boot() : 0;

    private ThisMachine() {}

    static Uptime uptime() {
        try {
            if (!LINUX) {
                return new Uptime(0, 0);
            }
            String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
            return new Uptime(BOOT, (long) (Double.parseDouble(seconds) * 1000));
        } catch (IOException e) {
            // It may be out of file descriptors just now.
            return new Uptime(0, 0);
        }
    }

    private static long boot() {
        try {
            // A container's uptime may be shifted against its kernel's.
            Path shifts = Path.of("/proc/self/timens_offsets");
            String boot = name() + (Files.exists(shifts) ? Files.readString(shifts) : "");
            return UUID.nameUUIDFromBytes(boot.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot tell which boot of the machine this is", e);
        }
    }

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

package dev.meander.protocol;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What leases and the windows of notes assume of monotonic clocks. A clock never gains more than {@link #DRIFT} on
 * another, but it may lose any amount, since it can stand still while its machine is paused. So one clock can prove
 * that a time has passed, and it takes the clocks of two machines to show that it has not.
 */
public final class Clocks {
    /** The greatest ratio between the rates of two running clocks. */
    public static final double DRIFT = 1.05;

    /** The share of the retention for which a reader may count on notes. The rest covers {@link #DRIFT}. */
    public static final double USABLE_RETENTION = 0.9;

    private Clocks() {}

    /** Equal in all processes under one running kernel, containers included, and never 0. */
    static int thisMachine() {
        return Machine.ID;
    }

    private static final class Machine {
        static final int ID =
                Hashing.crc32c().hashString(name(), StandardCharsets.UTF_8).asInt() | 1;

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
}

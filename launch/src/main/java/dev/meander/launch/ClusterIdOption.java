package dev.meander.launch;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Holds a command or a gateway to one cluster, as a picocli mixin. */
final class ClusterIdOption {
    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:MEANDER_CLUSTER_ID}",
            description = "Refuse any cluster but this one, whose id `status` shows. Default: $MEANDER_CLUSTER_ID.")
    private @Nullable String id;

    /** 0 if none was given. */
    long value() {
        if (id == null) {
            return 0;
        }
        if (!id.matches("(?!0+$)\\p{XDigit}{1,16}")) {
            throw new IllegalArgumentException(
                    "--cluster-id is up to 16 hexadecimal digits, as `status` shows them, not '" + id + "'");
        }
        return Long.parseUnsignedLong(id, 16);
    }
}

package dev.meander.launch;

import dev.meander.net.Security;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a server or a gateway is protected. */
final class ListenerOptions {
    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The node folder that the credentials command made. Needed to listen beyond loopback.")
    private @Nullable Path credentials;

    @Option(
            names = "--insecure",
            description = "Listen beyond loopback without credentials: whoever can connect can do anything.")
    private boolean insecure;

    Security security() {
        if (credentials == null) {
            return insecure ? Security.insecure() : Security.none();
        }
        if (insecure) {
            throw new IllegalArgumentException("give --credentials or --insecure, not both");
        }
        return Security.load(credentials);
    }
}

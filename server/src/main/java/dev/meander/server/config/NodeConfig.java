package dev.meander.server.config;

import dev.meander.protocol.Protocol;
import dev.meander.protocol.Versions;
import java.util.List;

/**
 * How one server is started.
 *
 * @param zone empty when none is given
 * @param join addresses of other servers; may include its own
 * @param found whether an empty disk founds a new cluster rather than joining one
 * @param versions the cluster versions that it has: this build's, unless it stands in for another in a test
 */
public record NodeConfig(
        String name,
        String zone,
        String listen,
        String advertise,
        List<String> join,
        boolean found,
        Settings settings,
        Versions versions) {
    public NodeConfig(
            String name,
            String zone,
            String listen,
            String advertise,
            List<String> join,
            boolean found,
            Settings settings) {
        this(name, zone, listen, advertise, join, found, settings, Protocol.SERVERS.versions);
    }
}

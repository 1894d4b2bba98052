package dev.meander.server.config;

import dev.meander.protocol.Protocol;
import dev.meander.protocol.Versions;
import java.util.List;

/**
 * How one server is started.
 *
 * @param name empty for the one that its disk has, or else the advertised address
 * @param zone empty when none is given
 * @param join addresses of other servers; may include its own
 * @param found whether an empty disk founds a new cluster at once, without looking for one to join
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

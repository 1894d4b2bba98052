package dev.meander.server.config;

import java.util.List;

/**
 * How one server is started.
 *
 * @param zone empty when none is given
 * @param join addresses of other servers; may include its own
 * @param found whether an empty disk founds a new cluster rather than joining one
 */
public record NodeConfig(
        String name,
        String zone,
        String listen,
        String advertise,
        List<String> join,
        boolean found,
        Settings settings) {}

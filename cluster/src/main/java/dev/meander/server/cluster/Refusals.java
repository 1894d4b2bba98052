package dev.meander.server.cluster;

/** Words in a server's reasons for not running, by which whoever started it tells them apart. */
public final class Refusals {
    public static final String DRAINED = "this server was drained and has left the cluster";

    private Refusals() {}
}

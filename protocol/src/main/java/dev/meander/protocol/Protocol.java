package dev.meander.protocol;

/** The two things that are versioned apart, and what this build has of each. The package's notes say how they change. */
public enum Protocol {
    /** What clients and gateways ask of servers. Each link agrees on its own version. */
    CLIENT("the client protocol", new Versions(5, 6)),
    /** What servers tell each other, log and save. A cluster uses one version at a time, its <em>cluster version</em>. */
    SERVERS("the servers' protocol", new Versions(5, 6));

    /** This build's name, for people. Nothing is decided by it. */
    public static final String RELEASE = "0.8.0";

    /**
     * The version, of both protocols, that release 0.8.0 adds. Code that runs only below it serves a cluster that is still
     * being upgraded from 0.7.0, and is deleted when this becomes the oldest version.
     */
    public static final int SINCE_0_8 = 6;

    public final String label;

    @SuppressWarnings("ImmutableEnumChecker") // A record of two numbers.
    public final Versions versions;

    Protocol(String label, Versions versions) {
        this.label = label;
        this.versions = versions;
    }
}

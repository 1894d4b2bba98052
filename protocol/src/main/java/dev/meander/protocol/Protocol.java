package dev.meander.protocol;

/** The two things that are versioned apart, and what this build has of each. docs/upgrades.md says how they change. */
public enum Protocol {
    /** What clients and gateways ask of servers. Each link agrees on its own version. */
    CLIENT("the client protocol", new Versions(1, 2)),
    /** What servers tell each other, log and save. A cluster uses one version at a time, its <em>cluster version</em>. */
    SERVERS("the servers' protocol", new Versions(1, 2));

    /** This build's name, for people. Nothing is decided by it. */
    public static final String RELEASE = "0.4.0";

    public final String label;

    @SuppressWarnings("ImmutableEnumChecker") // A record of two numbers.
    public final Versions versions;

    Protocol(String label, Versions versions) {
        this.label = label;
        this.versions = versions;
    }
}

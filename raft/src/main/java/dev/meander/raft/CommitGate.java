package dev.meander.raft;

/**
 * The owner's say in what commits. While it is on, a quorum's syncs commit an entry only if every voter has received it,
 * or the gate admits it. Followers that commit by {@link Offers} then tell each other what they have received.
 */
public interface CommitGate {
    boolean isOn();

    /**
     * A quorum has synced the entries after {@code from} up to {@code to}, and some voter may lack them. Returns how far
     * they may commit. If the answer changes later, the owner calls {@link Raft#advanceCommit}.
     */
    long admit(long from, long to);
}

package dev.meander.raft;

import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A Raft with its owner: a disk that loses what was not synced, and a state machine that hashes its entries. */
final class Replica implements Output {
    static final int ELECTION_TICKS = 10;

    /** The state machine at one index. */
    record Applied(long index, long term, long hash, Members members) {
        Applied after(LogEntry entry) {
            long next = (hash * 31 + entry.getTerm()) * 1_000_003
                    + entry.getCommand().hashCode();
            return new Applied(index + 1, entry.getTerm(), next, entry.hasMembers() ? entry.getMembers() : members);
        }
    }

    private record Write(RaftState change, long token, List<RaftMessage> waiting) {}

    final long id;
    Raft raft;
    Applied applied;
    boolean diskStalled;

    /** Its replies wait for {@link Raft#persisted}, and not with its writes. */
    boolean withholding;

    private final RandomGenerator random;
    private final Consumer<RaftMessage> network;
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private final List<RaftState> synced = new ArrayList<>();
    private long lastToken;
    private RaftState checkpoint;
    private Applied checkpointed;

    Replica(long id, Members members, RandomGenerator random, Consumer<RaftMessage> network) {
        this.id = id;
        this.random = random;
        this.network = network;
        checkpoint =
                RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1).build();
        checkpointed = new Applied(1, 1, 0, members);
        restart();
    }

    @Override
    public void send(Message message) {
        network.accept(message.toWire());
    }

    @Override
    public long persist(long after) {
        unsynced.add(new Write(raft.state(after), ++lastToken, new ArrayList<>()));
        return lastToken;
    }

    @Override
    public void sendOnceSynced(Message message) {
        (unsynced.isEmpty() ? network : (Consumer<RaftMessage>) unsynced.getLast().waiting::add)
                .accept(message.toWire());
    }

    @Override
    public boolean isWithholding() {
        return withholding;
    }

    void restart() {
        unsynced.clear();
        applied = checkpointed;
        raft = new Raft(7, id, Raft.replay(checkpoint, synced), applied.members(), ELECTION_TICKS, random);
    }

    /** Restarts without the last write that it synced, and knows that it may have. */
    void tearLogTail() {
        synced.removeLast();
        checkpoint = checkpoint.toBuilder().setDoubtful(true).build();
        restart();
    }

    boolean syncOne() {
        Write write = unsynced.poll();
        if (write != null) {
            synced.add(write.change());
            write.waiting.forEach(network);
            raft.persisted(write.token());
        }
        return write != null;
    }

    boolean applyOne() {
        if (applied.index() >= raft.commit()) {
            return false;
        }
        applied = applied.after(raft.entry(applied.index() + 1).toWire());
        return true;
    }

    /** Saves the applied state. Like a log of whole segments, it keeps some changes from before. */
    void checkpoint() {
        checkpoint = raft.state(applied.index());
        checkpointed = applied;
        synced.subList(0, random.nextInt(synced.size() + 1)).clear();
    }

    void install(Applied snapshot) {
        if (snapshot.index() > raft.commit()) {
            raft.restore(snapshot.index(), snapshot.term(), snapshot.members());
            applied = snapshot;
            checkpoint();
        }
    }
}

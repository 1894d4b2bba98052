package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.raft.Replica.Applied;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * One seeded run of five replicas under crashes, slow disks, one-way cuts, lost, repeated and late messages, snapshots,
 * transfers and changes of members. Safety is checked at every step, and progress once the faults stop.
 */
final class Simulation {
    private static final int SIZE = 5;
    private static final int STEPS_PER_TICK = 5;
    private static final int FAULTY_STEPS = 3000;
    private static final int CALM_STEPS = 15 * Replica.ELECTION_TICKS * STEPS_PER_TICK;

    private record Event(long time, long order, Runnable action) {}

    /** A linearizable read: once confirmed, the leader's commit index must cover all that was committed before. */
    private record Read(Raft leader, long term, long round, long mustSee, long mustCover) {}

    private final Random random;
    private final List<Replica> replicas = new ArrayList<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
    private final boolean[][] cut = new boolean[SIZE + 1][SIZE + 1];
    private final Map<Long, Long> leaderOfTerm = new HashMap<>();
    private final Map<Long, Long> hashAtIndex = new HashMap<>();
    private final List<Read> reads = new ArrayList<>();
    // Each run has its own mix, since a bug often needs much of one fault and little of the others.
    private final double loss;
    private final double lateness;
    private final double crashes;
    private final double campaigns;
    private final double changes;
    private final double syncs;
    private final double offers;
    private boolean faulty = true;
    private long now;
    private long scheduled;
    private long committed;
    private long committedAnywhere;
    private long commands;

    Simulation(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        loss = oneOf(0, 0.02, 0.2);
        lateness = oneOf(0, 0.02, 0.2);
        crashes = oneOf(0, 0.002, 0.02);
        campaigns = oneOf(0, 0.002, 0.02);
        changes = oneOf(0, 0.02, 0.3);
        syncs = oneOf(0.1, 0.4, 1);
        offers = oneOf(0, 0.5, 1);
        for (long id = 1; id <= SIZE; id++) {
            replicas.add(new Replica(id, Group.voters(1, 2, 3), random, this::send));
        }
    }

    /** Returns how many entries were committed. */
    long run() {
        steps(FAULTY_STEPS);
        faulty = false;
        long before = committed;
        steps(CALM_STEPS);
        Raft leader = replicas.stream()
                .map(replica -> replica.raft)
                .filter(Raft::isLeader)
                .findAny()
                .orElseThrow(() -> new AssertionError("no leader in calm"));
        require(committed > before, "no commit in calm");
        for (long member : new Quorum(leader.members()).everyone()) {
            require(replica(member).applied.index() > before, "a member is stuck");
        }
        return committed;
    }

    private void steps(int count) {
        for (int i = 0; i < count; i++, now++) {
            while (!events.isEmpty() && events.peek().time() <= now) {
                events.remove().action().run();
            }
            for (Replica replica : replicas) {
                if (faulty) {
                    disturb(replica);
                }
                work(replica);
            }
            reads.removeIf(this::finish);
        }
    }

    private void disturb(Replica replica) {
        if (chance(crashes)) {
            replica.restart();
        }
        if (chance(campaigns)) {
            replica.raft.campaign();
        }
        if (chance(campaigns)) {
            replica.raft.transferTo(1 + random.nextInt(SIZE));
        }
        if (chance(replica.diskStalled ? 0.03 : 0.003)) {
            replica.diskStalled = !replica.diskStalled;
        }
        if (chance(0.004)) {
            repartition();
        }
        if (chance(changes) && replica.raft.isLeader()) {
            replica.raft.proposeMembers(nextMembers(replica.raft.members()));
        }
        if (chance(0.01)) {
            replica.checkpoint();
            replica.raft.compact(replica.applied.index() - random.nextInt(3));
        }
    }

    private void work(Replica replica) {
        Raft raft = replica.raft;
        if ((now + replica.id) % STEPS_PER_TICK == 0) {
            raft.tick();
        }
        if (raft.isLeader()) {
            lead(replica);
        }
        if (!faulty || chance(0.8)) {
            raft.setOffers(chance(offers) ? (chance(0.5) ? Offers.WITH_ENTRIES : Offers.AFTER_ENTRIES) : Offers.NONE);
            raft.flush(replica);
        }
        boolean syncing = true;
        while (syncing) {
            syncing = (!faulty || (!replica.diskStalled && chance(syncs))) && replica.syncOne();
        }
        while ((!faulty || chance(0.7)) && replica.applyOne()) {
            Applied applied = replica.applied;
            long first = hashAtIndex.computeIfAbsent(applied.index(), index -> applied.hash());
            require(first == applied.hash(), "replicas diverged");
        }
        committedAnywhere = Math.max(committedAnywhere, raft.commit());
        // A follower that commits by its own sync is ahead of its leader, and no writer has been told yet.
        if (offers == 0 || raft.isLeader()) {
            committed = Math.max(committed, raft.commit());
        }
    }

    private void lead(Replica replica) {
        Raft raft = replica.raft;
        require(leaderOfTerm.computeIfAbsent(raft.term(), term -> replica.id) == replica.id, "two leaders");
        if (chance(0.3)) {
            raft.propose(ByteString.copyFromUtf8("command " + commands++), List.of());
        }
        if (chance(0.1)) {
            reads.add(new Read(raft, raft.term(), raft.confirm(), committed, committedAnywhere));
        }
        for (Replica other : replicas) {
            if (raft.needsSnapshot(other.id) && chance(0.1)) {
                Applied snapshot = replica.applied;
                carry(replica.id, other.id, () -> other.install(snapshot));
                carry(other.id, replica.id, () -> raft.snapshotSent(other.id, snapshot.index()));
            }
        }
    }

    private boolean finish(Read read) {
        Raft raft = read.leader();
        if (!raft.isLeader() || raft.term() != read.term()) {
            return true;
        }
        if (raft.confirmed() < read.round() || raft.commit() < raft.termStart()) {
            return false;
        }
        require(raft.commit() >= read.mustSee(), "stale read");
        require(raft.commitAnywhere() >= read.mustCover(), "a follower has committed more than its leader allows for");
        return true;
    }

    private Members nextMembers(Members members) {
        if (members.getOldVotersCount() > 0) {
            return withLearners(chance(0.8) ? members.getVotersList() : members.getOldVotersList());
        }
        List<Long> ids = new ArrayList<>(LongStream.rangeClosed(1, SIZE).boxed().toList());
        Collections.shuffle(ids, random);
        if (chance(0.5)) {
            return Group.joint(members, withLearners(ids.subList(0, 1 + random.nextInt(SIZE))));
        }
        List<Long> voters = new ArrayList<>(members.getVotersList());
        Long toggled = ids.getFirst();
        if (!voters.remove(toggled) || voters.isEmpty()) {
            voters.add(toggled);
        }
        return withLearners(voters);
    }

    private Members withLearners(List<Long> voters) {
        Members.Builder members = Members.newBuilder().addAllVoters(voters);
        LongStream.rangeClosed(1, SIZE)
                .filter(id -> !voters.contains(id) && chance(0.5))
                .forEach(members::addLearners);
        return members.build();
    }

    private void repartition() {
        int side = random.nextInt(1 << (SIZE + 1));
        int shape = random.nextInt(4);
        for (int from = 1; from <= SIZE; from++) {
            for (int to = 1; to <= SIZE; to++) {
                cut[from][to] = switch (shape) {
                    case 0 -> ((side >> from) & 1) != ((side >> to) & 1);
                    case 1 -> chance(0.3);
                    default -> false;
                };
            }
        }
    }

    private void send(RaftMessage message) {
        carry(
                message.getFrom(),
                message.getTo(),
                () -> replica(message.getTo()).raft.receive(Message.of(message), !faulty || !chance(loss)));
    }

    private void carry(long from, long to, Runnable arrival) {
        if (faulty && (cut[(int) from][(int) to] || chance(loss))) {
            return;
        }
        events.add(new Event(now + 1 + random.nextInt(2), scheduled++, arrival));
        if (faulty && chance(lateness)) {
            events.add(new Event(now + random.nextInt(200), scheduled++, arrival));
        }
    }

    private Replica replica(long id) {
        return replicas.get((int) id - 1);
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    private double oneOf(double... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void require(boolean condition, String problem) {
        if (!condition) {
            throw new AssertionError(problem + " at step " + now);
        }
    }
}

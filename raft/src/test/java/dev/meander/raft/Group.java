package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.Members;
import dev.meander.wire.RaftMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Replicas 1 to n on an instant network, for scripted tests. */
final class Group {
    static final ByteString COMMAND = ByteString.copyFromUtf8("command");

    final List<RaftMessage> delivered = new ArrayList<>();
    final List<RaftMessage> dropped = new ArrayList<>();
    Predicate<RaftMessage> drop = message -> false;
    Predicate<RaftMessage> findsRoom = message -> true;

    private final List<Replica> replicas = new ArrayList<>();
    private final ArrayDeque<RaftMessage> network = new ArrayDeque<>();

    Group(int size, Members members, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (long id = 1; id <= size; id++) {
            replicas.add(new Replica(id, members, random.split(), network::add));
        }
    }

    /** A group led by replica 1, with its opening entry committed. */
    static Group led(int size, Members members) {
        Group group = new Group(size, members, 1);
        group.raft(1).campaign();
        group.settle();
        group.delivered.clear();
        return group;
    }

    static Members voters(long... ids) {
        return Members.newBuilder()
                .addAllVoters(Arrays.stream(ids).boxed().toList())
                .build();
    }

    static Members joint(Members from, Members to) {
        return to.toBuilder().addAllOldVoters(from.getVotersList()).build();
    }

    static Members withLearner(Members members, long learner) {
        return members.toBuilder().addLearners(learner).build();
    }

    Replica replica(long id) {
        return replicas.get((int) id - 1);
    }

    Raft raft(long id) {
        return replica(id).raft;
    }

    List<Long> leaders() {
        return replicas.stream()
                .filter(each -> each.raft.isLeader())
                .map(each -> each.id)
                .toList();
    }

    /** Cuts these replicas off from the rest, replacing any earlier fault. */
    void isolate(long... ids) {
        List<Long> side = Arrays.stream(ids).boxed().toList();
        drop = message -> side.contains(message.getFrom()) != side.contains(message.getTo());
    }

    void heal() {
        isolate();
    }

    long write(long leader) {
        long index = raft(leader).propose(COMMAND, List.of());
        settle();
        return index;
    }

    long change(long leader, Members members) {
        long index = raft(leader).proposeMembers(members);
        settle();
        return index;
    }

    void tick(int ticks) {
        for (int i = 0; i < ticks; i++) {
            replicas.forEach(each -> each.raft.tick());
            settle();
        }
    }

    void deliver(RaftMessage message) {
        raft(message.getTo()).receive(Message.of(message));
        settle();
    }

    void settle() {
        boolean busy = true;
        while (busy) {
            busy = false;
            for (Replica replica : replicas) {
                replica.raft.flush(replica);
                busy |= !replica.diskStalled && replica.syncOne();
                while (replica.applyOne()) {
                    busy = true;
                }
            }
            for (RaftMessage message = network.poll(); message != null; message = network.poll()) {
                busy = true;
                if (drop.test(message)) {
                    dropped.add(message);
                } else {
                    delivered.add(message);
                    raft(message.getTo()).receive(Message.of(message), findsRoom.test(message));
                }
            }
        }
    }
}

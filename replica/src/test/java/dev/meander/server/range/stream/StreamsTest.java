package dev.meander.server.range.stream;

import static dev.meander.server.base.Counters.Event.ENTRIES_STREAMED;
import static dev.meander.server.range.stream.ModelServer.RANGES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.raft.Offers;
import dev.meander.raft.Raft;
import dev.meander.server.range.stream.ModelServer.Copy;
import dev.meander.server.range.stream.ModelServer.Mode;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds every commit and every count to what the three disks really have, at the moment at which it is believed. */
class StreamsTest {
    private static final int SEEDS = 150;
    private static final int STEPS = 6000;

    @ParameterizedTest
    @CsvSource({"AFTER_ENTRIES,false", "AFTER_ENTRIES,true", "WITH_ENTRIES,false", "WITH_ENTRIES,true"})
    void noCountSaysMoreThanIsTrueWhateverIsLostLateOrRestarted(Offers offers, boolean gated) {
        long streamed = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            Model model = new Model(new Mode(offers, gated), seed);
            for (int i = 0; i < STEPS; i++) {
                model.step();
            }
            model.mend();
            streamed += model.streamed();
        }
        assertThat(streamed).isGreaterThan(50L * SEEDS);
    }

    @ParameterizedTest
    @CsvSource({"AFTER_ENTRIES,false", "AFTER_ENTRIES,true", "WITH_ENTRIES,false", "WITH_ENTRIES,true"})
    void calmWritesAreCommittedAndReportedWithoutATickAndWithoutLeavingTheStream(Offers offers, boolean gated) {
        Model model = new Model(new Mode(offers, gated), 1);
        for (int round = 0; round < 10; round++) {
            model.servers.getFirst().copies.forEach(model::write);
            model.settle();
        }

        assertThat(model.streamed()).isEqualTo(10 * RANGES * 2);
        for (Copy leader : model.servers.getFirst().copies) {
            assertThat(leader.raft.isSteady()).isTrue();
            assertThat(leader.raft.commit()).isEqualTo(leader.raft.lastIndex());
        }
        assertThat(model.reported[0][2])
                .isEqualTo(model.servers.getFirst().copies.getFirst().raft.lastIndex());
    }

    @Test
    void aRangeThatAReaderCannotApplyHoldsBackNoOther() {
        Model model = new Model(new Mode(Offers.AFTER_ENTRIES, false), 1);
        model.stuck.add(model.servers.get(1).copies.get(0));
        List<Copy> leaders = model.servers.getFirst().copies;
        for (int round = 0; round < 10; round++) {
            leaders.forEach(model::write);
            model.settle();
        }

        assertThat(model.reported[0][2]).isZero();
        assertThat(model.reported[2][2]).isEqualTo(leaders.get(2).raft.lastIndex());
    }

    @Test
    void theStreamToOneFollowerGoesOnWhileTheOtherIsAway() {
        Model model = new Model(new Mode(Offers.AFTER_ENTRIES, false), 1);
        model.away = 3;
        Copy leader = model.servers.getFirst().copies.getFirst();
        for (int round = 0; round < 600; round++) {
            model.write(leader);
            model.tick();
            model.settle();
        }

        assertThat(model.streamed()).isEqualTo(600);
        assertThat(leader.raft.commit()).isEqualTo(leader.raft.lastIndex());
    }

    @Test
    void aLateRecordOfADeposedLeaderIsNotLogged() {
        Model model = new Model(new Mode(Offers.AFTER_ENTRIES, false), 1);
        model.away = 1;
        model.write(model.copyOn(1));
        model.write(model.copyOn(1));
        model.copyOn(2).raft.campaign();
        model.copyOn(2).wake();
        model.settle();
        long last = model.copyOn(3).raft.lastIndex();

        model.late.forEach(model::deliver);

        assertThat(model.copyOn(3).raft.lastIndex()).isEqualTo(last);
    }

    @Test
    void aRecordDoesNotContinueEntriesOfAnEarlierTerm() {
        Model model = new Model(new Mode(Offers.AFTER_ENTRIES, false), 1);
        model.away = 1;
        model.write(model.copyOn(1));
        model.copyOn(2).raft.campaign();
        model.copyOn(2).wake();
        model.settle();
        // The old leader hears of the new term, and keeps its own entry where the others have the term's first.
        long last = model.copyOn(1).raft.lastIndex();
        Message append = new Message(
                RaftMessage.Type.APPEND, 0, 2, 1, model.copyOn(2).raft.term());
        model.copyOn(1).receive(append);
        model.settle();
        append.index = last;
        append.logTerm = append.term;
        Entry entry = new Entry(append.term, ByteString.copyFromUtf8("later"), null, List.of());
        append.entries = List.of(entry);
        Copy old = model.copyOn(1);

        assertThat(old.following.take(old.streamTo(2), 1, append, old.frame(last + 1, entry)))
                .isFalse();
    }

    private static final class Model {
        private record Place(int range, long index) {}

        private record Held(long server, int range, long index, long term) {}

        final List<ModelServer> servers;
        final Set<Copy> stuck = new HashSet<>();
        // By range and server.
        final long[][] reported = new long[RANGES][4];
        long away;

        private final long[][] mostApplied = new long[RANGES][4];
        private final Mode mode;
        private final long seed;
        private final SplittableRandom random;
        private final List<PeerBatch> network = new ArrayList<>();
        private final List<PeerBatch> late = new ArrayList<>();
        private final Map<Place, ByteString> committed = new HashMap<>();
        private final Set<Held> received = new HashSet<>();
        private final Map<Copy, Long> checked = new HashMap<>();
        private long writes;
        private long slowDisk;

        /** Server 1 leads all ranges. */
        Model(Mode mode, long seed) {
            this.mode = mode;
            this.seed = seed;
            this.random = new SplittableRandom(seed);
            this.servers = LongStream.rangeClosed(1, 3)
                    .mapToObj(id -> new ModelServer(id, mode, random.split(), this::reported))
                    .toList();
            servers.getFirst().copies.forEach(copy -> copy.raft.campaign());
            settle();
            tick();
            settle();
        }

        private void reported(int range, long reader, long index) {
            require(index <= mostApplied[range][(int) reader], "a reader is counted for what it has not applied");
            reported[range][(int) reader] = index;
        }

        long streamed() {
            return servers.stream()
                    .mapToLong(server -> server.counters.get(ENTRIES_STREAMED))
                    .sum();
        }

        /** Of the first range. */
        Copy copyOn(int server) {
            return servers.get(server - 1).copies.getFirst();
        }

        void write(Copy copy) {
            copy.propose(ByteString.copyFromUtf8("write " + writes++));
        }

        void step() {
            ModelServer server = servers.get(random.nextInt(3));
            Copy copy = server.copies.get(random.nextInt(RANGES));
            int roll = random.nextInt(1000);
            if (roll < 150) {
                write(copy);
            } else if (roll < 400) {
                server.copies.forEach(Copy::takeTurn);
                send(server);
            } else if (roll < 550) {
                server.sync(server.id == slowDisk ? random.nextInt(8) / 7 : random.nextInt(1, 12));
            } else if (roll < 620) {
                apply(copy, random.nextInt(1, 4));
            } else if (roll < 660) {
                checkLeader(copy);
            } else if (roll < 675) {
                copy.raft.tick();
                copy.wake();
            } else if (roll < 985) {
                deliver();
            } else {
                fault(server, copy);
            }
            checkCommits();
        }

        private void fault(ModelServer server, Copy copy) {
            switch (random.nextInt(12)) {
                case 0 -> server.restart();
                case 1 -> server.forgetOld();
                case 2, 3 -> server.hasRoom = random.nextInt(4) > 0;
                case 4 -> slowDisk = random.nextInt(5);
                case 5 -> away = random.nextInt(7);
                default -> {
                    copy.raft.campaign();
                    copy.wake();
                }
            }
        }

        private void send(ModelServer server) {
            for (ModelServer peer : servers) {
                PeerBatch batch = server.takeBatchFor(peer.id);
                if (!batch.getFrame().isEmpty()) {
                    (server.id == away || peer.id == away ? late : network).add(batch);
                }
            }
        }

        private void deliver() {
            for (int left = 3; left > 0 && !network.isEmpty(); left--) {
                PeerBatch batch = network.removeFirst();
                if (random.nextInt(20) == 0) {
                    late.add(batch);
                }
                if (random.nextInt(100) > 0) {
                    deliver(batch);
                }
            }
            if (!late.isEmpty() && random.nextInt(8) == 0) {
                deliver(late.remove(random.nextInt(late.size())));
            }
        }

        private void deliver(PeerBatch batch) {
            servers.get((int) batch.getTo() - 1).receive(batch);
            checkCommits();
        }

        private void apply(Copy copy, int most) {
            copy.apply(most);
            mostApplied[copy.range][(int) copy.self()] =
                    Math.max(mostApplied[copy.range][(int) copy.self()], copy.applied);
        }

        void tick() {
            servers.forEach(server -> server.copies.forEach(copy -> {
                copy.raft.tick();
                copy.wake();
            }));
        }

        void settle() {
            for (int round = 0; round < 12; round++) {
                for (ModelServer server : servers) {
                    server.sync(Integer.MAX_VALUE);
                    for (Copy copy : server.copies) {
                        apply(copy, stuck.contains(copy) ? 0 : 1 << 20);
                        copy.takeTurn();
                    }
                    send(server);
                }
                while (!network.isEmpty()) {
                    deliver(network.removeFirst());
                }
            }
        }

        /** Without faults, all logs come to be the same, and committed. */
        void mend() {
            away = 0;
            servers.forEach(server -> server.hasRoom = true);
            for (int i = 0; i < 50; i++) {
                tick();
                settle();
            }
            for (int range = 0; range < RANGES; range++) {
                long last = servers.getFirst().copies.get(range).raft.lastIndex();
                for (ModelServer server : servers) {
                    require(server.copies.get(range).raft.commit() == last, "a range stays behind");
                }
            }
        }

        private void checkCommits() {
            for (ModelServer server : servers) {
                for (Copy copy : server.copies) {
                    Raft raft = copy.raft;
                    for (long index = checked.getOrDefault(copy, 1L) + 1;
                            copy.isOn() && index <= raft.lastIndex();
                            index++) {
                        received.add(new Held(server.id, copy.range, index, raft.termAt(index)));
                    }
                }
            }
            for (ModelServer server : servers) {
                for (Copy copy : server.copies) {
                    for (long index = checked.getOrDefault(copy, 1L) + 1; index <= copy.raft.commit(); index++) {
                        checkCommit(copy, index);
                        checked.put(copy, index);
                    }
                }
            }
        }

        private void checkCommit(Copy copy, long index) {
            long term = copy.raft.termAt(index);
            ByteString command = copy.raft.entry(index).command;
            ByteString earlier = committed.putIfAbsent(new Place(copy.range, index), command);
            require(earlier == null || earlier.equals(command), "two entries are committed at one index");
            require(
                    servers.stream()
                                    .filter(server -> holds(server.disk[copy.range], index, term))
                                    .count()
                            >= 2,
                    "an entry is committed that no two disks have");
            require(
                    !copy.isOn()
                            || command.isEmpty()
                            || servers.stream()
                                    .allMatch(
                                            server -> received.contains(new Held(server.id, copy.range, index, term))),
                    "a write has passed the gate that a voter never had");
        }

        /** Asking takes the leader off the stream. */
        private void checkLeader(Copy leader) {
            Raft raft = leader.raft;
            for (int i = 0; raft.isLeader() && i < servers.size(); i++) {
                ModelServer server = servers.get(i);
                Raft other = server.copies.get(leader.range).raft;
                if (other.term() <= raft.term()) {
                    long match = raft.match(server.id);
                    require(
                            match <= 1 || holds(server.disk[leader.range], match, raft.termAt(match)),
                            "a leader counts a disk for an entry that it lacks");
                    require(
                            other.commit() < raft.termStart()
                                    || other.termAt(other.commit()) != raft.term()
                                    || other.commit() <= raft.commitAnywhere(),
                            "a follower has committed more than its leader allows for");
                }
            }
        }

        private static boolean holds(RaftState disk, long index, long term) {
            return index - 2 < disk.getEntriesCount()
                    && disk.getEntries((int) index - 2).getTerm() == term;
        }

        private void require(boolean condition, String otherwise) {
            if (!condition) {
                throw new AssertionError(otherwise + ", with seed " + seed + " in " + mode);
            }
        }
    }
}

package dev.meander.server.range.stream;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.raft.CommitGate;
import dev.meander.raft.Entry;
import dev.meander.raft.Message;
import dev.meander.raft.Offers;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.raft.SteadyFollower;
import dev.meander.raft.SteadyLeader;
import dev.meander.server.base.ByteSink;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Member;
import dev.meander.server.base.Protos;
import dev.meander.server.transport.Frames;
import dev.meander.server.transport.Stream;
import dev.meander.wire.Members;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One of three servers, with real Raft members, streams and frames around a disk and replicas that only keep numbers. */
final class ModelServer {
    /** The even ones are ground. */
    static final int RANGES = 4;

    /** What all three are set to. A gate admits no write. */
    record Mode(Offers offers, boolean gated) {}

    /** Takes what a leader has been told of a reader. */
    interface Reports {
        void applied(int range, long reader, long index);
    }

    private record Write(int range, RaftState change, Runnable synced) {}

    final long id;
    final Counters counters = new Counters();
    final RaftState[] disk = new RaftState[RANGES];
    final List<Copy> copies = new ArrayList<>();
    boolean hasRoom = true;

    private final Mode mode;
    private final RandomGenerator random;
    private final Reports reports;
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private final List<Link> links = new ArrayList<>();

    ModelServer(long id, Mode mode, RandomGenerator random, Reports reports) {
        this.id = id;
        this.mode = mode;
        this.random = random;
        this.reports = reports;
        Arrays.fill(
                disk,
                RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1).build());
        restart();
    }

    void restart() {
        unsynced.clear();
        links.clear();
        copies.clear();
        for (int peer = 0; peer <= 3; peer++) {
            links.add(new Link());
        }
        for (int range = 0; range < RANGES; range++) {
            copies.add(new Copy(range));
        }
    }

    /** The oldest writes, as one batch. */
    void sync(int most) {
        List<Write> batch = new ArrayList<>();
        while (batch.size() < most && !unsynced.isEmpty()) {
            Write write = unsynced.remove();
            disk[write.range] = Raft.replay(disk[write.range], List.of(write.change));
            batch.add(write);
        }
        batch.forEach(write -> write.synced.run());
    }

    PeerBatch takeBatchFor(long peer) {
        Link link = links.get((int) peer);
        link.homes.writeCounts();
        link.ground.writeCounts();
        return PeerBatch.newBuilder()
                .setFrom(id)
                .setTo(peer)
                .setFrame(ByteString.copyFrom(link.frame.take()))
                .build();
    }

    void forgetOld() {
        for (Link link : links) {
            link.homes.forgetOld();
            link.ground.forgetOld();
        }
    }

    void receive(PeerBatch batch) {
        Frames.read(batch, links.get((int) batch.getFrom()));
    }

    private final class Link implements Frames.Reader {
        final ByteSink frame = new ByteSink();
        final Stream homes = new Stream(false, random, frame, _ -> {});
        final Stream ground = new Stream(true, random, frame, _ -> {});

        @Override
        public void message(Message message) {
            Copy copy = copies.get((int) message.range);
            if (!copy.following.take(message)) {
                copy.receive(message);
            }
        }

        @Override
        public void applied(long range, long from, long term, long index) {
            throw new AssertionError("nobody sends reports");
        }

        @Override
        public void record(boolean ofGround, long number, Message append, ByteString logged) {
            if (!copies.get((int) append.range).following.take(ofGround ? ground : homes, number, append, logged)) {
                message(append);
            }
        }

        @Override
        public void count(boolean ofGround, Stream.Count count, long firstNumber, int records) {
            (ofGround ? ground : homes).take(count, firstNumber, records);
        }
    }

    /** This server's replica of one range. */
    final class Copy implements Member, StreamHost, Output, CommitGate {
        final int range;
        final Raft raft;
        final LeadingStream leading;
        final FollowingStream following;
        long applied = 1;

        private boolean disturbed = true;

        Copy(int range) {
            this.range = range;
            Members members =
                    Members.newBuilder().addAllVoters(List.of(1L, 2L, 3L)).build();
            raft = new Raft(range, id, disk[range], members, 10, random);
            raft.setGate(this);
            leading = new LeadingStream(this, this, counters);
            following = new FollowingStream(this, this, counters);
        }

        /** Returns the index, or 0. */
        long propose(ByteString command) {
            long streamed = leading.propose(command, List.of());
            disturbed |= streamed == 0;
            return streamed != 0 ? streamed : raft.propose(command, List.of());
        }

        void apply(int most) {
            applied = Math.min(applied + most, raft.commit());
            var _ = following.countApplied(applied);
        }

        void takeTurn() {
            if (!disturbed && raft.isSteady()) {
                leading.flush();
            } else {
                disturbed = false;
                raft.setOffers(offers());
                raft.flush(this);
            }
        }

        private Offers offers() {
            return isGround() || mode.offers == Offers.WITH_ENTRIES ? mode.offers : Offers.NONE;
        }

        private boolean isGround() {
            return range % 2 == 0;
        }

        @Override
        public boolean isOn() {
            return mode.gated && isGround();
        }

        @Override
        public long admit(long from, long to) {
            long admitted = from;
            while (admitted < to && raft.entry(admitted + 1).command.isEmpty()) {
                admitted++;
            }
            return admitted;
        }

        @Override
        public long self() {
            return id;
        }

        @Override
        public Raft raft() {
            return raft;
        }

        @Override
        public RangeDescriptor descriptor() {
            return RangeDescriptor.newBuilder()
                    .setId(range)
                    .setSpan(Wire.of(isGround() ? Span.GROUND : Span.HOMES))
                    .build();
        }

        @Override
        public long applied() {
            return applied;
        }

        @Override
        public long complete() {
            return 0;
        }

        @Override
        public boolean isActive() {
            return true;
        }

        @Override
        public @Nullable SteadyLeader joinAsLeader() {
            raft.setOffers(offers());
            return raft.steadyLeader();
        }

        @Override
        public @Nullable SteadyFollower joinAsFollower() {
            return raft.steadyFollower();
        }

        @Override
        public boolean syncsSoon() {
            return true;
        }

        @Override
        public boolean syncsFirst() {
            return mode.offers == Offers.WITH_ENTRIES;
        }

        @Override
        public Stream streamTo(long follower) {
            Link link = links.get((int) follower);
            return isGround() ? link.ground : link.homes;
        }

        @Override
        public boolean isHurried(long follower) {
            return true;
        }

        @Override
        public boolean takeRoom(int bytes) {
            return hasRoom;
        }

        @Override
        public ByteString frame(long index, Entry entry) {
            return RaftState.newBuilder()
                    .setTerm(entry.term)
                    .setBaseIndex(index - 1)
                    .setBaseTerm(entry.term)
                    .addEntries(entry.toWire())
                    .build()
                    .toByteString();
        }

        @Override
        public void log(ByteString record, Runnable synced) {
            unsynced.add(new Write(range, Protos.parse(RaftState.parser(), record), synced));
        }

        @Override
        public void persist(long after, long token) {
            unsynced.add(new Write(range, raft.state(after), () -> {
                raft.persisted(token);
                wake();
            }));
        }

        @Override
        public void heardLeader(Message append) {}

        @Override
        public void receive(Message message) {
            raft.receive(message, hasRoom);
            wake();
        }

        @Override
        public void send(Message message) {
            Frames.write(message, links.get((int) message.to).frame);
        }

        @Override
        public void appliedBy(long reader, long index) {
            reports.applied(range, reader, index);
        }

        @Override
        public void wake() {
            disturbed = true;
        }

        @Override
        public void nudge() {}
    }
}

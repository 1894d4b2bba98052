package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.cluster.Host;
import dev.meander.server.config.Setting;
import dev.meander.server.ground.StepService;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.shape.ShapeLayers;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryMark;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.IndexUpdate;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.RestoreStep;
import dev.meander.wire.Server;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a recovery that only a range's leader can serve. {@code UNAVAILABLE} and {@code MISROUTED} mean that
 * the coordinator should ask again, and {@code CONFLICT} that another run has taken the range over.
 *
 * <p>Ground that was not lost goes on answering queries, so it is not held, and takes steps only with the <em>ticket</em>
 * of the run that has claimed it last. A run uses a ticket only if it still held its ranges after it got that: every home,
 * or all that are revived. A later run claims all ground after it has taken those and before it reads. So an overtaken
 * run's steps are either logged before the later one reads, or refused.
 */
final class LeaderRequests {
    /** A page of evidence is this many pieces of a snapshot. */
    private static final int CHUNKS_PER_PAGE = 16;

    private static final int MAX_PAGE_BYTES = 4 << 20;

    private final Services services;
    private final Host host;
    private final ReplicaAdmin replicas;
    private final ReadCount reads;

    private record Claim(long run, long ticket) {}

    /** A claim ends with the term of the leader that took it. */
    private final Map<Leadership, Claim> claims = new WeakHashMap<>();

    LeaderRequests(Services services, Host host, ReplicaAdmin replicas, ReadCount reads) {
        this.services = services;
        this.host = host;
        this.replicas = replicas;
        this.reads = reads;
    }

    void handle(RecoveryRequest request, Consumer<Message.Builder> reply) {
        Key key = Wire.key(request.getKey());
        Replica replica = replicas.owning(key);
        Leadership leader = replica == null ? null : replica.leadership().orElse(null);
        if (replica == null || leader == null) {
            reply.accept(
                    Message.newBuilder().setFailure(replica == null ? replicas.notHere(key) : replica.notLeader()));
            return;
        }
        Call call = new Call(request, replica, leader, reply);
        switch (request.getBodyCase()) {
            case HOLD -> call.hold();
            case SCAN, RECALL -> leader.confirm(() -> services.loop().execute(call::scan), call::notLeader);
            case STEPS -> call.step();
            case MEND -> call.mend();
            case PENDING -> call.listPending();
            case INDEXES -> call.takeIndexes();
            case ENROLL -> call.enroll();
            default -> reply.accept(Wire.failed(Failure.Code.INVALID, "not a step of a recovery"));
        }
    }

    private int pageBytes() {
        return (int)
                Math.min(MAX_PAGE_BYTES, CHUNKS_PER_PAGE * services.settings().get(Setting.SNAPSHOT_CHUNK_BYTES));
    }

    private final class Call {
        final RecoveryRequest request;
        final Replica replica;
        final Leadership leader;
        final Consumer<Message.Builder> reply;
        final Span span;
        final RecoveryReply.Builder answer = RecoveryReply.newBuilder();

        Call(RecoveryRequest request, Replica replica, Leadership leader, Consumer<Message.Builder> reply) {
            this.request = request;
            this.replica = replica;
            this.leader = leader;
            this.reply = reply;
            this.span = replica.span();
        }

        void hold() {
            RangeDescriptor range = replica.descriptor();
            long wanted = request.getHold() ? request.getRun() : 0;
            if (range.getHeldBy() == wanted) {
                leader.confirm(this::done, this::notLeader);
            } else if (request.getHold() && !range.getRevived() && replica.kind() != RangeKind.HOME) {
                reply.accept(Wire.failed(Failure.Code.INVALID, "only homes and revived ranges are held"));
            } else if (request.getHold() || isHeld()) {
                RangeDescriptor.Builder next = range.toBuilder().setHeldBy(wanted);
                replicas.redescribe(
                        replica, request.getHold() ? next : next.clearRevived().clearFormerNodes());
                later();
            }
        }

        /** Rows are read from the disk, so a scan loads nothing into memory. */
        void scan() {
            boolean held = replica.descriptor().getHeldBy() != 0;
            if (replica.leadership().isEmpty()
                    || replica.isQuarantined()
                    || !replica.span().equals(span)) {
                notLeader();
            } else if (held && replica.applied() < leader.lastIndex()) {
                // Writes that were proposed just after the hold.
                later();
            } else {
                int pageBytes = pageBytes();
                if (request.hasRecall()) {
                    RecallPage rows = new RecallPage(request, span, pageBytes);
                    read(rows, rows::page);
                } else if (request.getScan().getShapes()) {
                    Span asked = new Span(
                            Wire.key(request.getKey()),
                            Wire.key(request.getScan().getEnd()));
                    ShapesPage rows = new ShapesPage(asked.intersect(span), pageBytes);
                    if (ShapeLayers.areNoneIn(replica.state().meta())) {
                        RecoveryService.answer(rows.page().setRange(replica.hint()), reply);
                    } else {
                        read(rows, rows::page);
                    }
                } else {
                    RangeMeta meta = replica.state().meta();
                    EvidencePage rows = new EvidencePage(request, span, meta, pageBytes);
                    if (request.getScan().getEnd().equals(request.getKey())) {
                        RecoveryService.answer(
                                rows.page()
                                        .setMeta(meta.toBuilder().clearPending())
                                        .setRange(replica.hint()),
                                reply);
                    } else if (replica.kind() == RangeKind.GROUND) {
                        // The floor must cover the notes that are forgotten before the rows are read.
                        RangeState state = replica.state();
                        read(rows, () -> rows.page().setMark(state.meta().getFloor()));
                    } else {
                        read(rows, rows::page);
                    }
                }
            }
        }

        private void read(Disk.RowReader rows, Supplier<RecoveryReply.Builder> page) {
            RangeHint hint = replica.hint();
            replicas.read(
                    replica,
                    reads.counting(rows),
                    () -> RecoveryService.answer(page.get().setRange(hint), reply),
                    this::later);
        }

        void step() {
            Failure obstacle = replica.descriptor().getHeldBy() == 0 ? leader.obstacleBesideRoom() : null;
            if (obstacle != null || replica.kind() != RangeKind.GROUND) {
                reply.accept(Message.newBuilder().setFailure(obstacle != null ? obstacle : wrongKind()));
                return;
            }
            if (request.getSteps().getStepsCount() == 0) {
                claim();
            } else if (!hasTicket()) {
                reply.accept(Wire.failed(Failure.Code.UNAVAILABLE, "this run has no claim on range " + replica.id()));
                return;
            }
            StepRequest.Builder steps = StepRequest.newBuilder();
            request.getSteps().getStepsList().stream()
                    .filter(step -> step.hasShapeStep() || span.contains(StepService.keyOf(step)))
                    // A recovery makes all pieces of shapes anew at its end, and has all indexes built anew.
                    .map(step -> step.toBuilder().setSpread(true).clearGuard().build())
                    .forEach(steps::addSteps);
            propose(
                    Command.newBuilder()
                            .setSteps(steps)
                            .setHistory(HistoryMark.newBuilder().setMends(true)),
                    result -> answer.setStepped((StepReply.Builder) requireNonNull(result)));
        }

        private void claim() {
            Claim claim = claims.get(leader);
            if (claim == null || claim.run != request.getRun()) {
                claim = new Claim(request.getRun(), services.loop().random().nextLong(1, Long.MAX_VALUE));
                claims.put(leader, claim);
            }
            answer.setMark(claim.ticket);
        }

        private boolean hasTicket() {
            long ticket = request.getSteps().getGeneration();
            return new Claim(request.getRun(), ticket).equals(claims.get(leader));
        }

        void mend() {
            if (replica.kind() == RangeKind.GROUND) {
                // What the ground is told of restores stays true, so it may come from a run that has been overtaken.
                RestoreStep.Builder known = RestoreStep.newBuilder()
                        .setBegun(request.getMend().getRestoreOpen())
                        .setLayer(request.getMend().getRestoreLayer())
                        .setEnded(request.getMend().getRestoreEnded());
                propose(Command.newBuilder().setRestore(known), _ -> {});
            } else if (replica.kind() != RangeKind.HOME) {
                reply.accept(Message.newBuilder().setFailure(wrongKind()));
            } else if (isHeld()) {
                HomeMend.Builder mend = request.getMend().toBuilder().clearRows();
                request.getMend().getRowsList().stream()
                        .filter(row -> span.contains(ItemName.of(row.getName()).homeKey()))
                        .forEach(mend::addRows);
                // A home that has gone back has lost receipts, so it cannot tell an older write from a repeat.
                mend.setForgotten(replica.descriptor().getRevived() ? mend.getMark() : highestLeftOut(mend));
                mend.setSetBack(replica.descriptor().getRevived());
                mend.setDoubtsKeys(mend.getSetBack());
                propose(Command.newBuilder().setHome(HomeBatch.newBuilder().setMend(mend)), _ -> {});
            }
        }

        /** Of the pending changes that these rows replace. Their receipts must go, or a repeat would be told "saved". */
        private long highestLeftOut(HomeMend.Builder mend) {
            Set<ByteString> names =
                    mend.getRowsList().stream().map(Place::getName).collect(toSet());
            return pending().stream()
                    .filter(change -> names.contains(change.getName()))
                    .mapToLong(Change::getVersion)
                    .max()
                    .orElse(0);
        }

        void takeIndexes() {
            if (replica.kind() == RangeKind.CONTROL) {
                reply.accept(Message.newBuilder().setFailure(wrongKind()));
            } else {
                propose(
                        Command.newBuilder().setIndexes(IndexUpdate.newBuilder().setTable(request.getIndexes())),
                        _ -> {});
            }
        }

        void listPending() {
            if (replica.kind() != RangeKind.HOME) {
                reply.accept(Message.newBuilder().setFailure(wrongKind()));
            } else if (isHeld()) {
                RecoveryRequest.Pending asked = request.getPending();
                HomeBatch.Builder batch = HomeBatch.newBuilder().setClock(asked.getFloor() + 1);
                asked.getAgainList().forEach(version -> batch.addAgainBuilder().setVersion(version));
                propose(Command.newBuilder().setHome(batch), _ -> addPending(asked.getAfterVersion()));
            }
        }

        private List<Change> pending() {
            return PackedItems.unpack(replica.state().meta().getPendingList());
        }

        private void addPending(long afterVersion) {
            int room = pageBytes();
            for (Change change : pending()) {
                if (room > 0 && change.getVersion() > afterVersion) {
                    answer.addFound(change);
                    room -= change.getSerializedSize();
                }
            }
        }

        /** The roster learns of the servers that it lacks, and of those that are given up. */
        void enroll() {
            if (replica.kind() != RangeKind.CONTROL) {
                reply.accept(Message.newBuilder().setFailure(wrongKind()));
                return;
            }
            Map<Long, Server> roster = Maps.uniqueIndex(host.roster(), Server::getId);
            List<Server> news = request.getEnroll().getServersList().stream()
                    .filter(server -> isNews(server, roster.get(server.getId())))
                    .toList();
            if (news.isEmpty()) {
                done();
            } else {
                news.forEach(server -> host.propose(Command.newBuilder().setEnroll(server), applied -> {}));
                later();
            }
        }

        private static boolean isNews(Server server, @Nullable Server listed) {
            return listed == null || (server.getState() == Server.State.GONE && listed.getState() != Server.State.GONE);
        }

        /** If not, the caller has been told. */
        private boolean isHeld() {
            boolean held = replica.descriptor().getHeldBy() == request.getRun();
            if (!held) {
                reply.accept(RecoveryService.takenOver());
            }
            return held;
        }

        private void propose(Command.Builder command, Consumer<@Nullable Object> addToAnswer) {
            // A split that was logged first has made the command miss some of its keys.
            Consumer<@Nullable Object> complete = result -> {
                if (replica.span().equals(span)) {
                    addToAnswer.accept(result);
                    done();
                } else {
                    later();
                }
            };
            if (!leader.propose(command.build(), complete, this::notLeader)) {
                notLeader();
            }
        }

        private void done() {
            RecoveryService.answer(answer.setRange(replica.hint()).setNext(Wire.of(span.end())), reply);
        }

        private void later() {
            reply.accept(Message.newBuilder()
                    .setFailure(Wire.failure(Failure.Code.UNAVAILABLE, "range " + replica.id() + " is busy").toBuilder()
                            .addHints(replica.hint())));
        }

        private void notLeader() {
            reply.accept(Message.newBuilder().setFailure(replica.notLeader()));
        }

        private Failure wrongKind() {
            return Wire.failure(Failure.Code.INVALID, request.getBodyCase() + " is not for a range of this kind");
        }
    }
}

package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.cluster.Host;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.WireSpan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the coordinator of a recovery. A server obeys only the run that fenced it last, and forgets that run when it
 * restarts. So whatever a run has sealed here is still sealed whenever one of its later requests is obeyed.
 */
public final class RecoveryService {
    /** How long a survey waits for the followers of the ranges that are led here. */
    public static final long CONFIRM_NANOS = 1_000_000_000L;

    /** The cause of a failure to list a copy that this server has erased by itself, as it does one that its range has left. */
    public static final String COPY_ERASED = "copy_erased";

    private static final Logger LOG = LoggerFactory.getLogger(RecoveryService.class);

    private final Services services;
    private final Host host;
    private final ReplicaAdmin replicas;
    private final SetAside setAside;
    private final Surveyor surveyor;
    private final LeaderRequests leaders;
    private final Fences fences;
    private final ReadCount reads = new ReadCount();
    private final Repeats revivals = new Repeats();

    /** Ranges that are written and not yet founded, by the id of the first of each request. */
    private final Map<Long, StagedRanges> staged = new HashMap<>();

    private Loans loans = new Loans();

    /** From the first request to the first fence: negative, and unlike that of any other start, whose fences are thus refused. */
    private long run;

    public RecoveryService(Services services, Host host, ReplicaAdmin replicas, SetAside setAside) {
        this.services = services;
        this.host = host;
        this.replicas = replicas;
        this.setAside = new WithRemnants(setAside, replicas.remnants(), this::parse);
        this.surveyor = new Surveyor(services, host, replicas, this.setAside, reads);
        this.fences = new Fences(services, replicas);
        this.leaders = new LeaderRequests(services, host, replicas, reads);
    }

    public void handle(RecoveryRequest request, Consumer<Message.Builder> reply) {
        if (run == 0) {
            run = services.loop().random().nextLong(Long.MIN_VALUE, 0);
        }
        Runnable done = () -> answer(RecoveryReply.newBuilder(), reply);
        switch (request.getBodyCase()) {
            case SURVEY ->
                surveyor.survey(
                        request.getSurvey(),
                        survey -> answer(RecoveryReply.newBuilder().setSurvey(survey.setRun(run)), reply));
            case LOSSES -> {
                replicas.remnants().remember(request.getLosses());
                replicas.whenSaved(done);
            }
            case FENCE -> {
                if (run == request.getRun() || run == request.getFence().getPreviousRun()) {
                    run = request.getRun();
                    forgetPreparations();
                    fence(request.getFence(), done);
                } else {
                    reply.accept(takenOver());
                }
            }
            case REVIVE -> ifObeyed(request, reply, () -> revivals.once(request, reply, all -> revive(request, all)));
            case DISCARD ->
                ifObeyed(request, reply, () -> {
                    request.getDiscard().getRevivedList().forEach(services.map()::learn);
                    request.getDiscard().getServersList().forEach(services.map()::learn);
                    forgetPreparations();
                    replicas.discardSealed(done);
                });
            case SEARCH ->
                SetAsideSearch.run(request, replicas::readAgain, setAside, this::parse, page -> answer(page, reply));
            case BORROW -> ifObeyed(request, reply, () -> borrow(request, reply));
            case DENY -> ifObeyed(request, reply, () -> deny(request.getDeny(), reply));
            case LEND ->
                ifObeyed(request, reply, () -> {
                    loans.add(request.getLend());
                    done.run();
                });
            case REACH ->
                services.calls()
                        .call(
                                request.getReach(),
                                Message.newBuilder().setPing(Ping.getDefaultInstance()),
                                CONFIRM_NANOS,
                                pong -> answer(RecoveryReply.newBuilder().setReached(pong.getCluster()), reply));
            case GIVEN_UP -> services.map().learn(request.getGivenUp());
            case RECORD_OF -> answer(fences.recordOf(request.getRecordOf()), reply);
            case INDEXES -> ifObeyed(request, reply, () -> leaders.handle(request, reply));
            case HOLD -> {
                if (request.getHold()) {
                    ifObeyed(request, reply, () -> leaders.handle(request, reply));
                } else {
                    leaders.handle(request, reply);
                }
            }
            default -> leaders.handle(request, reply);
        }
    }

    /** Whether this server has stood still for long, and has yet to learn that it may go on. See {@link Fences}. */
    public boolean isWaking() {
        return fences.isWaking();
    }

    /** See {@link Fences}. */
    public boolean turnsAway(Message message, Consumer<Message.Builder> reply) {
        return fences.turnsAway(message, reply);
    }

    static void answer(RecoveryReply.Builder answer, Consumer<Message.Builder> reply) {
        reply.accept(Message.newBuilder().setRecoveryReply(answer));
    }

    static Message.Builder takenOver() {
        return Wire.failed(Failure.Code.CONFLICT, "it has restarted, or another recovery has taken over");
    }

    private void ifObeyed(RecoveryRequest request, Consumer<Message.Builder> reply, Runnable action) {
        if (request.getRun() == run) {
            action.run();
        } else {
            reply.accept(takenOver());
        }
    }

    private void fence(RecoveryRequest.Fence fence, Runnable saved) {
        if (!host.takeUp(fence.getVersion())) {
            return;
        }
        services.clusterTime().adopt(fence.getTimeMs());
        if (host.cluster() == 0) {
            host.joined(fence.getCluster());
        }
        fence.getServersList().forEach(services.map()::learn);
        for (WireSpan span : fence.getSpansList()) {
            replicas.seal(Wire.span(span));
        }
        replicas.whenSaved(saved);
    }

    private void revive(RecoveryRequest request, Consumer<Message.Builder> reply) {
        Runnable saved = () -> answer(RecoveryReply.newBuilder(), reply);
        RecoveryRequest.Revive revive = request.getRevive();
        List<RangeDescriptor> ranges = revive.getRangesList();
        if (areFounded(ranges)) {
            replicas.whenSaved(saved);
            return;
        }
        if (!revive.hasSource()) {
            found(request, Collections.nCopies(ranges.size(), RangeMeta.getDefaultInstance()), List.of(), reply, saved);
            return;
        }
        stage(request, reply, written -> {
            if (request.getRun() == run && revive.getStageOnly()) {
                staged.put(ranges.getFirst().getId(), written);
                saved.run();
            } else if (!found(request, written.metas(), written.stages(), reply, saved)) {
                written.discard();
            }
        });
    }

    /** Writes the ranges' rows to the disk, unless an earlier request has. Answers only if that fails. */
    private void stage(RecoveryRequest request, Consumer<Message.Builder> reply, Consumer<StagedRanges> written) {
        List<RangeDescriptor> ranges = request.getRevive().getRangesList();
        StagedRanges earlier = staged.remove(ranges.getFirst().getId());
        if (earlier != null) {
            written.accept(earlier);
            return;
        }
        List<Span> spans = Lists.transform(ranges, Wire::span);
        StagedRanges rows =
                new StagedRanges(replicas, spans, failure -> reply.accept(Wire.failed(Failure.Code.CONFLICT, failure)));
        OtherDisks disks = new OtherDisks(services, this::handle, run, reads, rows::fail);
        LentRows lent = new LentRows(loans, disks);
        Copy source = request.getRevive().getSource();
        open(
                source,
                rows::fail,
                (copySource, copy) -> new Rebuild(replicas.states(), copySource, copy, source, spans, lent, rows::fail)
                        .open(built -> rows.write(
                                built,
                                i -> new KeptElsewhere(disks, built, ranges.get(i)),
                                () -> written.accept(rows))));
    }

    private void forgetPreparations() {
        loans = new Loans();
        staged.values().forEach(StagedRanges::discard);
        staged.clear();
    }

    private boolean areFounded(List<RangeDescriptor> ranges) {
        return ranges.stream().allMatch(range -> replicas.get(range.getId()) != null);
    }

    /** Answers in any case, and says whether the rows were used. */
    private boolean found(
            RecoveryRequest request,
            List<RangeMeta> metas,
            List<Disk.Stage> rows,
            Consumer<Message.Builder> reply,
            Runnable saved) {
        RecoveryRequest.Revive revive = request.getRevive();
        List<RangeDescriptor> ranges = revive.getRangesList();
        if (request.getRun() != run) {
            reply.accept(takenOver());
        } else if (replicas.found(ranges, firstMetas(revive, metas), rows, saved)) {
            LOG.warn(
                    "a recovery founds ranges {} from {}",
                    Lists.transform(ranges, RangeDescriptor::getId),
                    revive.hasSource()
                            ? "a copy of range " + revive.getSource().getRange().getId()
                            : "nothing");
            return true;
        } else {
            reply.accept(Wire.failed(Failure.Code.CONFLICT, "a replica that is not sealed holds those keys"));
        }
        return false;
    }

    private void borrow(RecoveryRequest request, Consumer<Message.Builder> reply) {
        RecoveryRequest.Borrow borrow = request.getBorrow();
        Span span = new Span(Wire.key(request.getKey()), Wire.key(borrow.getEnd()));
        Copy copy = borrow.getSource();
        Failure erased = Wire.failure(
                Failure.Code.CONFLICT,
                COPY_ERASED,
                "its copy of range " + copy.getRange().getId() + " has been erased");
        // It can be erased at any time up to the end of the read.
        Consumer<Message.Builder> checked =
                outcome -> reply.accept(isErased(copy) ? Message.newBuilder().setFailure(erased) : outcome);
        if (borrow.getGroundCount() > 0) {
            Consumer<String> failed = reason -> checked.accept(Wire.failed(Failure.Code.CONFLICT, reason));
            open(copy, failed, (copySource, home) -> {
                HomeTraces traces = new HomeTraces(borrow, span, home, new Tail(home, copySource::record));
                copySource.read(home, traces, () -> answer(traces.page(), checked), failed);
            });
            return;
        }
        Set<Long> versions = Set.copyOf(borrow.getVersionsList());
        rebuild(
                copy,
                span,
                checked,
                built -> SetAsideSearch.pageOf(built, span, versions, page -> answer(page, checked)));
    }

    /** Its range may have a new replica here by now. */
    private boolean isErased(Copy copy) {
        Replica replica = replicas.get(copy.getRange().getId());
        return copy.getFolder().isEmpty()
                ? replica == null || replicas.record(replica).getReplica() != copy.getReplica()
                : Ids.nodeOf(copy.getReplica()) == services.node()
                        && !replicas.remnants().has(copy.getFolder());
    }

    private void deny(RecoveryRequest.Deny deny, Consumer<Message.Builder> reply) {
        if (deny.hasSpan()) {
            Span span = Wire.span(deny.getSpan());
            rebuild(deny.getWitness(), span, reply, built -> {
                if (Span.HOMES.overlaps(span)) {
                    HomeDeletionCheck.run(built, span, deny.getItemsList(), denied -> answer(denied, reply));
                } else {
                    GroundDepartureCheck.run(built, span, deny.getItemsList(), denied -> answer(denied, reply));
                }
            });
            return;
        }
        Consumer<String> failed = reason -> reply.accept(Wire.failed(Failure.Code.CONFLICT, reason));
        open(
                deny.getWitness(),
                failed,
                (copySource, home) -> HomeDeletionCheck.run(
                        copySource, home, deny.getItemsList(), denied -> answer(denied, reply), failed));
    }

    /** From the copy's own rows alone. */
    private void rebuild(Copy source, Span span, Consumer<Message.Builder> reply, Consumer<Rebuild> done) {
        Consumer<String> failed = reason -> reply.accept(Wire.failed(Failure.Code.CONFLICT, reason));
        LentRows none = new LentRows(new Loans(), new OtherDisks(services, this::handle, run, reads, failed));
        open(
                source,
                failed,
                (copySource, copy) -> new Rebuild(
                                replicas.states(), copySource, copy, source, List.of(span), none, failed)
                        .open(done));
    }

    private void open(Copy source, Consumer<String> failed, BiConsumer<CopySource, ReplicaRecord> opened) {
        long range = source.getRange().getId();
        open(source.getFolder(), failed, copySource -> {
            ReplicaRecord copy = copySource.record(range);
            if (copy == null
                    || (source.getFolder().isEmpty() && !replicas.isSealed(requireNonNull(replicas.get(range))))) {
                failed.accept("the copy of range " + range + " is gone, or is not sealed");
            } else {
                opened.accept(reads.counting(copySource), copy);
            }
        });
    }

    /** A step that the lost range had taken, and that comes again late, must not pass for new: hence the floor. */
    private List<RangeMeta> firstMetas(RecoveryRequest.Revive revive, List<RangeMeta> copied) {
        // A copy that is itself revived, and not yet released, already tells of the one that was lost.
        boolean foundedAgain = revive.getSource().getPartsList().stream().anyMatch(RangeDescriptor::getRevived);
        List<RangeMeta> metas = new ArrayList<>();
        for (int i = 0; i < copied.size(); i++) {
            RangeMeta.Builder meta = copied.get(i).toBuilder();
            switch (RangeKind.of(revive.getRanges(i))) {
                case GROUND -> {
                    if (!foundedAgain) {
                        meta.setFloorWhenLost(meta.getFloor()).setErasedDropWhenLost(meta.getErasedDrop());
                    }
                    meta.setErasedDrop(Math.max(meta.getErasedDrop(), revive.getFloor()))
                            .setFloor(Math.max(meta.getFloor(), revive.getFloor()));
                }
                // An old copy may have grants that have been revoked since.
                case CONTROL -> meta.addAllRoster(revive.getRosterList()).clearAccess();
                case HOME -> {
                    if (!foundedAgain) {
                        meta.setMarkWhenLost(meta.getMark()).setForgottenDropWhenLost(meta.getForgottenDrop());
                    }
                    meta.setForgottenDrop(Math.max(meta.getForgottenDrop(), revive.getFloor()));
                }
            }
            metas.add(meta.build());
        }
        return metas;
    }

    private SavedState parse(Disk.Recovered folder) {
        return SavedState.read(folder, services.loop().random());
    }

    private void open(String folder, Consumer<String> failed, Consumer<CopySource> opened) {
        if (folder.isEmpty()) {
            opened.accept(CopySource.of(replicas));
            return;
        }
        setAside.list(listing -> {
            Disk.Recovered contents = listing.folders().get(folder);
            if (contents == null) {
                failed.accept(folder + " can no longer be read");
            } else {
                opened.accept(CopySource.of(setAside, folder, parse(contents)));
            }
        });
    }
}

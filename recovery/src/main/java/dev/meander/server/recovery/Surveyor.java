package dev.meander.server.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.cluster.Host;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.Skew;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.Copy;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers a survey: which copies this server can read, and which ranges it leads. */
final class Surveyor {
    private final Services services;
    private final Host host;
    private final ReplicaAdmin replicas;
    private final SetAside setAside;
    private final ReadCount reads;

    Surveyor(Services services, Host host, ReplicaAdmin replicas, SetAside setAside, ReadCount reads) {
        this.services = services;
        this.host = host;
        this.replicas = replicas;
        this.setAside = setAside;
        this.reads = reads;
    }

    /** A copy, and where to read it. */
    private record Found(Copy.Builder copy, ReplicaRecord record, CopySource copySource) {}

    void survey(RecoveryRequest.Survey request, Consumer<Survey.Builder> done) {
        SpanSet spans = new SpanSet(Lists.transform(request.getSpansList(), Wire::span));
        confirmLeads(leading -> {
            Survey.Builder survey = describeServer(request.getWithServers(), spans);
            List<Found> copies = new ArrayList<>();
            for (Replica replica : replicas.all()) {
                Found found = describe(replicas.record(replica), CopySource.of(replicas), spans);
                found.copy
                        .setCluster(host.cluster())
                        .setLeading(leading.contains(replica.id()) && !replica.isQuarantined() && !isOvertaken(replica))
                        .setSealed(replicas.isSealed(replica));
                copies.add(found);
            }
            if (spans.isEmpty()) {
                addChecked(copies.iterator(), survey, done);
                return;
            }
            setAside.list(listing -> {
                addSetAside(listing, spans, copies, survey);
                addChecked(copies.iterator(), survey, done);
            });
        });
    }

    /** Reads each copy that might be used, one at a time, since only that finds its bad blocks. */
    private void addChecked(Iterator<Found> copies, Survey.Builder survey, Consumer<Survey.Builder> done) {
        while (copies.hasNext()) {
            Found found = copies.next();
            if (found.copy.getPartsCount() == 0) {
                survey.addCopies(found.copy);
                continue;
            }
            Tail tail = new Tail(found.record, found.copySource::record);
            Runnable goOn = () -> services.loop().execute(() -> addChecked(copies, survey, done));
            check(
                    found,
                    Iterables.concat(List.of(found.record), tail.absorbed()).iterator(),
                    () -> {
                        if (found.copy.getDamagedCount() > 0) {
                            found.copy.addAllPatches(tail.patches());
                        }
                        if (found.copy.getAppliedIndex() != 0
                                && RangeKind.of(found.record.getRange()) == RangeKind.GROUND) {
                            found.copy.setRemovals(removals(found));
                        }
                        survey.addCopies(found.copy);
                        goOn.run();
                    },
                    reason -> {
                        survey.addUnreadable(reason);
                        goOn.run();
                    });
            return;
        }
        done.accept(survey);
    }

    /** Of a copy that has been checked. */
    private static Copy.Removals.Builder removals(Found found) {
        RangeMeta meta = found.record.getMeta();
        Span keys = Wire.span(found.record.getRange());
        Span notes = meta.getNotesAtStart() ? Span.of(keys.start()) : keys;
        boolean readable = found.copy.getDamagedList().stream().map(Wire::span).noneMatch(notes::overlaps);
        Hasher drops = Hashing.farmHashFingerprint64().newHasher().putLong(meta.getErasedDrop());
        meta.getErasedList().forEach(cut -> drops.putBytes(cut.getDrop().toByteArray()));
        return Copy.Removals.newBuilder()
                .setLastNote(meta.getMark())
                .setNotesAfter(readable ? meta.getForgotten() : meta.getMark())
                .setDrops(drops.hash().asLong());
    }

    /** @param records the copy's own, and those that its log absorbs */
    private void check(Found found, Iterator<ReplicaRecord> records, Runnable done, Consumer<String> failed) {
        if (!records.hasNext()) {
            done.run();
            return;
        }
        Disk.RowReader checker = new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {}

            @Override
            public boolean salvages() {
                return true;
            }

            @Override
            public void skipped(Span keys) {
                found.copy.addDamaged(Wire.of(keys));
            }
        };
        reads.counting(found.copySource)
                .read(records.next(), checker, () -> check(found, records, done, failed), failed);
    }

    /**
     * Whether the map has a newer descriptor for some of its keys. If that lasts, the whole range has gone back in time,
     * and clients are sent to one that no longer exists.
     */
    private boolean isOvertaken(Replica replica) {
        return services.map().routes(replica.span()).stream()
                .anyMatch(route ->
                        route.range().getGeneration() > replica.descriptor().getGeneration());
    }

    /** A leader that has just lost its majority does not know yet, so each must hear from one now. */
    private void confirmLeads(Consumer<Set<Long>> then) {
        Set<Long> awaited = new HashSet<>();
        Set<Long> leading = new HashSet<>();
        CompletableFuture<Void> settled = new CompletableFuture<>();
        for (Replica replica : replicas.all()) {
            replica.leadership().ifPresent(leader -> {
                Runnable answered = () -> {
                    if (awaited.remove(replica.id()) && awaited.isEmpty()) {
                        settled.complete(null);
                    }
                };
                awaited.add(replica.id());
                leader.confirm(
                        () -> {
                            leading.add(replica.id());
                            answered.run();
                        },
                        answered);
            });
        }
        services.loop().schedule(awaited.isEmpty() ? 0 : RecoveryService.CONFIRM_NANOS, () -> settled.complete(null));
        var _ = settled.thenRun(() -> services.loop().execute(() -> then.accept(leading)));
    }

    private Survey.Builder describeServer(boolean withServers, SpanSet spans) {
        Settings settings = services.settings();

        Survey.Builder survey = Survey.newBuilder()
                .setSelf(host.self())
                .setDisk(host.diskState())
                .setWaitsForRoom(replicas.waitsForRoom())
                .setReads(reads.get())
                .setTimeMs(timeMillis())
                .addAllLags(services.clusterTime().lags.all())
                .setClockLeadMs(clockLeadMicros() / 1000)
                .setBelowReserve(!replicas.hasRoom())
                .setNewestVersion(services.version().known.newest())
                .setMinReplicas((int) settings.get(Setting.REPLICAS_MIN))
                .setPatienceMs(Ints.saturatedCast(TickIntervals.patienceMs(settings)))
                .setLeaseMs((int) settings.get(Setting.LEASE_MS))
                .setRetentionMs((int) settings.get(Setting.RETENTION_MS));
        if (withServers) {
            survey.getMapBuilder().addAllServers(services.map().servers());
            survey.setLosses(replicas.remnants().losses());
        }
        for (Span span : spans.spans()) {
            services.map().routes(span).forEach(route -> survey.getMapBuilder().addRanges(route.hint()));
        }
        return survey;
    }

    private long timeMillis() {
        long now = services.clusterTime().millis();
        long shortfall = replicas.all().stream()
                .mapToLong(replica -> replica.state() instanceof HomeState home
                        ? home.time().getSkewMs() - Skew.least(home.time())
                        : 0)
                .max()
                .orElse(0);
        return now == 0 ? 0 : now - shortfall;
    }

    private void addSetAside(SetAside.Listing listing, SpanSet spans, List<Found> copies, Survey.Builder survey) {
        listing.folders().forEach((folder, contents) -> {
            SavedState saved = SavedState.read(contents, services.loop().random());
            CopySource copySource = CopySource.of(setAside, folder, saved);
            long cluster = saved.node().getCluster();
            survey.addSetAside(saved.node().getNode())
                    .addAllLags(saved.node().getTime().getLagsList());
            if (saved.node().getOutdated() && !saved.node().getCutTail() && !contents.lostWrites()) {
                survey.addRestoredFolders(folder);
            }
            for (ReplicaRecord record : saved.replicas()) {
                Found found = describe(record, copySource, spans);
                if (found.copy.getPartsCount() > 0) {
                    found.copy.setFolder(folder).setCluster(cluster);
                    copies.add(found);
                }
            }
            if (host.cluster() == 0) {
                // If every server has lost its disk, nothing else says who else there was.
                survey.addFolders(Survey.Folder.newBuilder()
                        .setCluster(cluster)
                        .setVersion(saved.node().getVersion())
                        .setTimeMs(saved.node().getTime().getTimeMs())
                        .addAllServers(saved.servers().getServersList()));
            }
        });
        survey.addAllUnreadable(listing.unreadable());
    }

    private Found describe(ReplicaRecord record, CopySource copySource, SpanSet spans) {
        RaftState log = record.getRaft();
        Copy.Builder copy = Copy.newBuilder()
                .setNode(services.node())
                .setReplica(record.getReplica())
                .setRange(record.getRange())
                .setItems(record.getMeta().getItems())
                .setTerm(log.getTerm())
                .setAppliedTerm(log.getBaseTerm())
                .setAppliedIndex(log.getBaseIndex())
                .setLastIndex(log.getBaseIndex() + log.getEntriesCount())
                .setLastTerm(
                        log.getEntriesCount() == 0
                                ? log.getBaseTerm()
                                : log.getEntriesList().getLast().getTerm())
                .setGeneration(record.getRange().getGeneration());
        Found found = new Found(copy, record, copySource);
        if (spans.isEmpty()) {
            return found;
        }
        Tail tail = new Tail(record, copySource::record);
        if (tail.parts().stream().map(Wire::span).anyMatch(spans::overlaps)) {
            copy.addAllParts(tail.parts());
            for (ReplicaRecord right : tail.absorbed()) {
                copy.setGeneration(
                        Math.max(copy.getGeneration(), right.getRange().getGeneration()));
            }
        }
        return found;
    }

    /** A standby's lead is no gain on the wall clock. */
    private long clockLeadMicros() {
        long ahead = services.clock().now() - services.loop().wallMicros();
        return ahead - KeptVersions.leadBelow(ahead);
    }
}

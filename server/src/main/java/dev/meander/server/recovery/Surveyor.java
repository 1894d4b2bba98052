package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.cluster.Host;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.range.Replica;
import dev.meander.server.range.ReplicaAdmin;
import dev.meander.server.range.SavedState;
import dev.meander.wire.Copy;
import dev.meander.wire.RaftState;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers a survey: which copies this server can read, and which ranges it leads. */
final class Surveyor {
    private final Services services;
    private final Host host;
    private final ReplicaAdmin replicas;
    private final SetAside setAside;

    Surveyor(Services services, Host host, ReplicaAdmin replicas, SetAside setAside) {
        this.services = services;
        this.host = host;
        this.replicas = replicas;
        this.setAside = setAside;
    }

    /** Longer than a range with a majority can be without a leader, even after a start. */
    static long patienceMs(Settings settings) {
        return settings.get(Setting.CONFIRM_MS)
                + 3 * settings.get(Setting.TICK_MS) * settings.get(Setting.ELECTION_TICKS);
    }

    void survey(RecoveryRequest.Survey request, Consumer<Survey.Builder> done) {
        SpanSet spans = new SpanSet(Lists.transform(request.getSpansList(), Wire::span));
        confirmLeads(leading -> {
            Survey.Builder survey = describeServer(request.getWithServers(), spans);
            for (Replica replica : replicas.all()) {
                survey.addCopies(describe(replicas.record(replica), Shelf.of(replicas), spans)
                        .setCluster(host.cluster())
                        .setLeading(leading.contains(replica.id()))
                        .setSealed(replicas.isSealed(replica)));
            }
            if (spans.isEmpty()) {
                done.accept(survey);
            } else {
                setAside.list(listing -> done.accept(addSetAside(listing, spans, survey)));
            }
        });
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
                .setMinReplicas((int) settings.get(Setting.REPLICAS_MIN))
                .setPatienceMs(Ints.saturatedCast(patienceMs(settings)))
                .setLeaseMs((int) settings.get(Setting.LEASE_MS))
                .setRetentionMs((int) settings.get(Setting.RETENTION_MS));
        if (withServers) {
            survey.getMapBuilder().addAllServers(services.map().servers());
        }
        for (Span span : spans.spans()) {
            services.map().routes(span).forEach(route -> survey.getMapBuilder().addRanges(route.hint()));
        }
        return survey;
    }

    private Survey.Builder addSetAside(SetAside.Listing listing, SpanSet spans, Survey.Builder survey) {
        listing.folders().forEach((folder, contents) -> {
            SavedState saved = SavedState.read(contents, services.loop().random());
            Shelf shelf = Shelf.of(setAside, folder, saved);
            long cluster = saved.node().getCluster();
            for (ReplicaRecord record : saved.replicas()) {
                Copy.Builder copy = describe(record, shelf, spans);
                if (copy.getPartsCount() > 0) {
                    survey.addCopies(copy.setFolder(folder).setCluster(cluster));
                }
            }
            if (host.cluster() == 0) {
                // If every server has lost its disk, nothing else says who else there was.
                survey.addFolders(Survey.Folder.newBuilder()
                        .setCluster(cluster)
                        .addAllServers(saved.servers().getServersList()));
            }
        });
        return survey.addAllUnreadable(listing.unreadable());
    }

    private Copy.Builder describe(ReplicaRecord record, Shelf shelf, SpanSet spans) {
        RaftState log = record.getRaft();
        Copy.Builder copy = Copy.newBuilder()
                .setNode(services.node())
                .setReplica(record.getReplica())
                .setRange(record.getRange())
                .setItems(record.getMeta().getItems())
                .setLastIndex(log.getBaseIndex() + log.getEntriesCount())
                .setLastTerm(
                        log.getEntriesCount() == 0
                                ? log.getBaseTerm()
                                : log.getEntriesList().getLast().getTerm())
                .setGeneration(record.getRange().getGeneration());
        if (spans.isEmpty()) {
            return copy;
        }
        Tail tail = new Tail(record, shelf::record);
        if (tail.parts().stream().map(Wire::span).anyMatch(spans::overlaps)) {
            copy.addAllParts(tail.parts());
            for (ReplicaRecord right : tail.absorbed()) {
                copy.setGeneration(
                        Math.max(copy.getGeneration(), right.getRange().getGeneration()));
            }
        }
        return copy;
    }
}

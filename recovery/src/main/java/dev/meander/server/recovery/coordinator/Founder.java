package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.RecoveryRequest.Revive;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the lost keys new ranges, each on the server that has its best copy and on two others. */
final class Founder {

    private static final int VOTERS = 3;

    private final Session session;
    private final Census census;
    private final RangeDescriptor model;
    private final Multiset<Long> assigned = HashMultiset.create();

    Founder(Session session, Census census) {
        this.session = session;
        this.census = census;
        Optional<RangeDescriptor> newest = census.answers().values().stream()
                .flatMap(survey -> Stream.concat(
                        survey.getMap().getRangesList().stream().map(RangeHint::getRange),
                        survey.getCopiesList().stream()
                                .filter(copy -> copy.getCluster() == census.cluster())
                                .map(Copy::getRange)))
                .max(Comparator.comparingLong(RangeDescriptor::getGeneration));
        // Replicas that were only cut off may go on raising their generations, and must never catch up. The clock
        // orders
        // this run after an earlier one whose ranges nobody here has heard of.
        long epoch = Math.max(
                Ids.epochOf(newest.map(RangeDescriptor::getGeneration).orElse(0L)) + 2, session.clock() / 1_000_000);
        model = RangeDescriptor.newBuilder()
                .setGeneration(Ids.firstGeneration(epoch))
                .setLeaseMs(newest.map(RangeDescriptor::getLeaseMs).orElse(census.most(Survey::getLeaseMs)))
                .setRetentionMs(newest.map(RangeDescriptor::getRetentionMs).orElse(census.most(Survey::getRetentionMs)))
                .setLoweredRetentionMs(
                        newest.map(RangeDescriptor::getLoweredRetentionMs).orElse(0))
                .build();
    }

    /** Of every range that it founds. */
    long generation() {
        return model.getGeneration();
    }

    /** Every server must have been fenced for the plan, and the census taken after that. */
    CompletableFuture<Void> revive(Plan plan, Lending lending) {
        Map<Copy, Revive.Builder> fromCopies = new LinkedHashMap<>();
        Multimap<Long, Revive.Builder> ground = LinkedListMultimap.create();
        Multimap<Long, Revive.Builder> others = LinkedListMultimap.create();
        RecoveryRequest.Discard.Builder discard =
                RecoveryRequest.Discard.newBuilder().addAllServers(session.map.servers());
        for (Plan.Revival revival : plan.revivals()) {
            RangeKind kind = RangeKind.of(revival.span().start());
            // The servers' maps together know all that a copy of the roster does, and what has happened since.
            Copy source = kind == RangeKind.CONTROL || revival.copies().isEmpty()
                    ? damagedHome(plan, revival.span())
                    : revival.source();
            RangeDescriptor range = describe(revival, source);
            long host = Ids.nodeOf(range.getMembers().getVoters(0));
            Revive.Builder request = source == null
                    ? Revive.newBuilder()
                    : fromCopies.computeIfAbsent(
                            source, copy -> Revive.newBuilder().setSource(copy));
            if (request.getRangesCount() == 0) {
                (kind == RangeKind.GROUND ? ground : others).put(host, request.setFloor(session.clock()));
            }
            request.addRanges(range).addAllRoster(kind == RangeKind.CONTROL ? session.map.servers() : List.of());
            discard.addRevived(RangeHint.newBuilder().setRange(range));
        }
        discard.getRevivedList().forEach(session.map::learn);
        // First, since founding a range may delete a replica that is to lend.
        return lending.run()
                .thenCompose(_ -> session.each(ground.keySet(), node -> stageOn(node, ground.get(node), lending)))
                // If this is interrupted, the next run must still find the old homes to ask about the ground's items.
                .thenCompose(_ -> session.each(ground.keySet(), node -> reviveOn(node, ground.get(node))))
                .thenCompose(_ -> session.each(others.keySet(), node -> reviveOn(node, others.get(node))))
                .thenCompose(_ -> session.each(
                        census.answers().keySet(),
                        node -> session.ask(node, RecoveryRequest.newBuilder().setDiscard(discard))));
    }

    /** What can be read of it names the items that the ground has lost. */
    private @Nullable Copy damagedHome(Plan plan, Span keys) {
        return plan.damagedHome(keys).orElse(null);
    }

    /** Those that borrow are written to their servers' disks before any range is founded. */
    private CompletableFuture<Void> stageOn(long node, Collection<Revive.Builder> requests, Lending lending) {
        return session.inTurn(
                requests.stream()
                        .filter(request -> lending.borrows(request.getSource()))
                        .iterator(),
                request -> session.ask(
                        node,
                        RecoveryRequest.newBuilder().setRevive(request.clone().setStageOnly(true))));
    }

    /** Replicas go first, since another range that is founded here deletes those that it overlaps. */
    private CompletableFuture<Void> reviveOn(long node, Collection<Revive.Builder> requests) {
        Iterator<Revive.Builder> ordered = requests.stream()
                .sorted(Comparator.comparing(request ->
                        !request.hasSource() || !request.getSource().getFolder().isEmpty()))
                .iterator();
        return session.inTurn(
                ordered,
                request -> session.ask(node, RecoveryRequest.newBuilder().setRevive(request)));
    }

    private RangeDescriptor describe(Plan.Revival revival, @Nullable Copy source) {
        RangeDescriptor.Builder range =
                model.toBuilder().setId(Ids.newRange(session.loop.random())).setSpan(Wire.of(revival.span()));
        RangeDescriptor former = requireNonNullElse(revival.former(), RangeDescriptor.getDefaultInstance());
        if (RangeKind.of(revival.span().start()) != RangeKind.CONTROL) {
            range.setRevived(true).setHeldBy(session.run).addAllFormerNodes(former.getFormerNodesList());
            Wire.replicas(former.getMembers()).forEach(member -> range.addFormerNodes(Ids.nodeOf(member)));
        }
        if (Span.HOMES.overlaps(revival.span())) {
            range.setFounding(Ids.founding(session.run));
        }
        if (Wire.span(former).start().equals(revival.span().start())) {
            range.setSplits(former.getSplits()).setMerges(former.getMerges()).setMoves(former.getMoves());
        }
        voters(source, revival.copies())
                .forEach(node -> range.getMembersBuilder().addVoters(Ids.replica(node, 1)));
        return range.build();
    }

    /**
     * The first has the rows, and sends them to the others. With two servers left the third seat goes to a disk that is
     * gone: the range then serves as any does with one replica down, and is repaired when a server comes.
     */
    private List<Long> voters(@Nullable Copy source, List<Copy> copies) {
        List<Server> chosen = new ArrayList<>();
        List<Server> free = census.answers().keySet().stream()
                .map(node -> requireNonNull(session.map.server(node)))
                .collect(toCollection(ArrayList::new));
        Comparator<Server> fittestFirst = Comparator.comparing(
                        (Server server) -> source == null || server.getId() != source.getNode())
                .thenComparing(this::isFull)
                .thenComparing(server -> server.getState() != Server.State.ACTIVE)
                .thenComparing(server ->
                        chosen.stream().anyMatch(other -> other.getZone().equals(server.getZone())))
                .thenComparing(server -> wouldOverwriteGround(server, copies))
                .thenComparingInt(server -> assigned.count(server.getId()));
        while (chosen.size() < VOTERS && !free.isEmpty()) {
            chosen.add(Collections.min(free, fittestFirst));
            free.remove(chosen.getLast());
            assigned.add(chosen.getLast().getId());
        }
        if (chosen.size() > 1 && isFull(chosen.get(1))) {
            List<String> full = Stream.concat(chosen.stream(), free.stream())
                    .filter(this::isFull)
                    .map(Server::getName)
                    .sorted()
                    .toList();
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "a range needs two copies, and these servers are too full to take one: " + String.join(", ", full)
                            + ". Free some space there or start another server, and run this again");
        }
        if (chosen.size() == VOTERS - 1 && census.most(Survey::getMinReplicas) == VOTERS) {
            session.map.servers().stream()
                    .filter(server -> server.getState() == Server.State.GONE)
                    .limit(1)
                    .forEach(chosen::add);
        }
        return Lists.transform(chosen, Server::getId);
    }

    /** A voter's replica gives way to the best copy, which may lack some of its kept rows. */
    private static boolean wouldOverwriteGround(Server server, List<Copy> copies) {
        return copies.stream()
                .anyMatch(copy -> copy.getNode() == server.getId()
                        && copy.getFolder().isEmpty()
                        && RangeKind.of(copy.getRange()) == RangeKind.GROUND);
    }

    /** It would refuse the rows until it has room. */
    private boolean isFull(Server server) {
        return requireNonNull(census.answers().get(server.getId())).getBelowReserve();
    }
}

package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run by stopping one replica of a home amid writes, most often its leader, and losing the other two once they have
 * gone on without it. A recovery from that replica must do no harm on ground that has every write.
 */
public final class LaggingSurvivor {
    private static final String LAYER = "survivors";
    private static final int ITEMS = 32;

    private final SimCluster cluster;
    private final World world;
    private final List<Town> towns;
    private final List<Writer> writers = new ArrayList<>();
    private boolean writing = true;

    public LaggingSurvivor(SimCluster cluster, List<Town> towns) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.towns = towns;
    }

    /** No fault is in force, and the history has been checked. It takes a server that does not hold the home. */
    public void strike() {
        if (cluster.running().size() <= SimCluster.REPLICAS) {
            return;
        }
        SimClient client = cluster.addClient(options -> options);
        for (int i = 0; i < ITEMS; i++) {
            writers.add(new Writer(client, new Name(LAYER, "s" + i)));
        }
        writers.forEach(Writer::next);
        world.runFor(world.between(SECONDS, 3 * SECONDS));

        RangeDescriptor home = cluster.rangeOf(world.pick(writers).name.stored().homeKey());
        List<Machine> doomed = new ArrayList<>(cluster.holders(home));
        Machine survivor = doomed.stream()
                .filter(machine -> leads(machine, home) && world.chance(0.8))
                .findAny()
                .orElse(world.pick(doomed));
        doomed.remove(survivor);
        List<Long> behind = Stream.concat(Stream.of(survivor), doomed.stream())
                .map(machine -> machine.host().self().getId())
                .toList();
        cluster.network.setCensor(message -> message.getPeer().getTo() == behind.getFirst()
                        && behind.contains(message.getPeer().getFrom())
                ? Message.getDefaultInstance()
                : message);
        Runnable bringBack = stop(survivor);
        world.runFor(world.between(2 * SECONDS, 4 * SECONDS));
        writing = false;
        cluster.await("the writes to end", 60, () -> writers.stream().noneMatch(writer -> writer.busy));
        maybeOutlastTheNotes();

        SpanSet whole = new SpanSet(cluster.ranges(Span.GROUND).stream()
                // A replica that has left the range may still be listed as a reader.
                .filter(range -> range.getReadersList().stream()
                        .anyMatch(reader -> Wire.isMember(range, reader) && !behind.contains(Ids.nodeOf(reader))))
                .map(Wire::span)
                .toList());
        doomed.forEach(machine -> machine.stop(true));
        doomed.forEach(Machine::wipe);
        cluster.machines.forEach(machine -> machine.mayRebuild = true);
        bringBack.run();
        world.runFor(2 * SECONDS);
        doomed.forEach(Machine::start);
        maybeOutlastTheNotes();

        Findings findings = new Operator(cluster).recover();
        Aftermath.checkDisks(cluster);
        Map<String, Item> served = served(client);
        writers.forEach(writer -> writer.judge(served.get(writer.name.id()), whole, findings));
    }

    private static boolean leads(Machine machine, RangeDescriptor range) {
        return machine.ranges().stream()
                .anyMatch(local -> local.leading() && local.hint().getRange().getId() == range.getId());
    }

    /** Until the result is run. */
    private Runnable stop(Machine survivor) {
        if (world.chance(0.6)) {
            return world.chance(0.7) ? survivor.pause() : survivor.computer.suspend();
        }
        survivor.stop(false);
        return survivor::start;
    }

    private void maybeOutlastTheNotes() {
        world.runFor(world.chance(0.4) ? 2 * cluster.settings.nanos(Setting.RETENTION_MS) : SECONDS / 2);
    }

    private Map<String, Item> served(SimClient client) {
        var search = client.client.search(Search.circle(0, 0, 21_000_000).layers(LAYER));
        cluster.await("a search", 60, search::isDone);
        Map<String, Item> served = new HashMap<>();
        search.join().hits().forEach(hit -> served.put(hit.item().id(), hit.item()));
        return served;
    }

    /** Writes one item, one write after the other. */
    private final class Writer {
        final SimClient client;
        final Name name;
        boolean busy;
        /** Whether a write has ended in doubt since the last that was saved. */
        boolean inDoubt;
        /** Null while the item does not exist. */
        @Nullable
        Point place;

        long version;

        Writer(SimClient client, Name name) {
            this.client = client;
            this.name = name;
        }

        void next() {
            busy = writing;
            if (!writing) {
                return;
            }
            Point to = world.chance(0.3) ? null : world.pick(towns).place();
            var _ = client.client.write(writeTo(to)).whenComplete((outcome, failure) -> {
                if (failure == null) {
                    inDoubt = false;
                    place = to;
                    version = outcome.version();
                } else {
                    inDoubt |=
                            !(failure instanceof MeanderException error) || error.code() == ErrorCode.OUTCOME_UNKNOWN;
                }
                world.after(world.between(MILLIS, 600 * MILLIS), this::next);
            });
        }

        private Write writeTo(@Nullable Point to) {
            if (to == null) {
                return Write.delete(LAYER, name.id());
            }
            Write put = Write.put(LAYER, name.id(), to.lat(), to.lon(), ("at " + world.now()).getBytes(UTF_8));
            return world.pick(List.of(
                    put, put, put.ifAbsent(), Write.patch(LAYER, name.id()).at(to.lat(), to.lon())));
        }

        /** @param whole the ground of which a replica that answered searches has survived */
        void judge(@Nullable Item served, SpanSet whole, Findings findings) {
            boolean same = served == null ? place == null : place != null && served.version() == version;
            boolean owed = place != null && isOn(whole, place);
            world.count(owed ? "survivor.items-owed" : "survivor.other-items");
            // An item whose last write is lost may go back to ground that it had left, but not without a word.
            boolean cameBack = served != null
                    && isOn(whole, new Point(served.lat(), served.lon()))
                    && (whole.covers(Span.GROUND)
                            || Stream.of(findings.setBack(), findings.unsure())
                                    .noneMatch(items -> items.first().contains(name.stored())));
            if (!inDoubt && !same && (owed || cameBack)) {
                throw new Violation(
                        "harm on surviving ground",
                        name + " was " + (place == null ? "deleted" : "saved at " + place + " as version " + version)
                                + ", and is served as " + served + "; " + findings);
            }
        }

        private boolean isOn(SpanSet ground, Point point) {
            return ground.contains(name.stored().groundKey(point.cell()));
        }
    }
}

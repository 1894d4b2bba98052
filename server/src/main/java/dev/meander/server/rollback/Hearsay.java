package dev.meander.server.rollback;

import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogBatch;
import dev.meander.wire.PeerBatch;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far disks have got by the word of other servers. It proves a disk old as a sighting does, but vouches for none, and
 * is kept apart because {@link Absences} cannot withhold it.
 */
final class Hearsay {
    private record Item(DiskProgress progress, long serial) {}

    /** In the order of their serials. */
    private final SequencedMap<Long, Item> byNode = new LinkedHashMap<>();
    /** By peer, the last serial that it has confirmed. */
    private final Map<Long, Long> passedOn = new HashMap<>();
    /** By peer, the last of its serials that has come here. */
    private final Map<Long, Long> received = new HashMap<>();
    /** The nodes that may not know what is said of them here. They need not be peers, so they would never ask. */
    private final Set<Long> untold = new TreeSet<>();

    private long serial;
    private long logged;

    /** Serials begin at a number that is random for each start, so no confirmation of an earlier start's is taken for one. */
    Hearsay(List<DiskProgress> saved, long boot) {
        serial = boot >>> 2;
        saved.forEach(this::add);
        untold.addAll(byNode.keySet());
        logged = serial;
    }

    @Nullable
    DiskProgress of(long node) {
        Item item = byNode.get(node);
        return item == null ? null : item.progress;
    }

    /** Of two starts whose counts overlap, the earlier is kept as proof against the later. */
    void add(DiskProgress news) {
        DiskProgress known = of(news.getNode());
        if (known == null || follows(news, known)) {
            keep(news);
        } else if (overlap(news, known)) {
            untold.add(news.getNode());
            if (!provesOld(news)) {
                keep(news);
            }
        }
    }

    boolean provesOld(DiskProgress start) {
        DiskProgress known = of(start.getNode());
        return known != null && overlap(start, known) && start.getSyncsAtBoot() >= known.getSyncsAtBoot();
    }

    private static boolean overlap(DiskProgress one, DiskProgress other) {
        return one.getBoot() != other.getBoot() && !follows(one, other) && !follows(other, one);
    }

    private static boolean follows(DiskProgress later, DiskProgress earlier) {
        return later.getBoot() == earlier.getBoot()
                ? later.getSyncs() > earlier.getSyncs()
                : later.getSyncsAtBoot() >= earlier.getSyncs();
    }

    private void keep(DiskProgress progress) {
        byNode.putLast(progress.getNode(), new Item(progress, ++serial));
    }

    Set<Long> untold() {
        return untold;
    }

    void told(long node) {
        untold.remove(node);
    }

    /** Adds all that the peer has not confirmed, since an earlier batch may have been lost. */
    void passOn(PeerBatch.Builder batch) {
        since(passedOn.getOrDefault(batch.getTo(), 0L), progress -> {
            if (progress.getNode() != batch.getTo()) {
                batch.addHearsay(progress);
            }
        });
        if (batch.getHearsayCount() > 0) {
            batch.setHearsaySerial(serial);
        }
    }

    /** For every batch that leaves. A peer that has restarted confirms nothing, and so is told everything again. */
    void confirm(PeerBatch.Builder batch) {
        batch.setHearsayHeard(received.getOrDefault(batch.getTo(), 0L));
    }

    void received(PeerBatch batch) {
        if (batch.getHearsaySerial() != 0) {
            received.put(batch.getFrom(), batch.getHearsaySerial());
        }
        passedOn.put(batch.getFrom(), batch.getHearsayHeard() <= serial ? batch.getHearsayHeard() : 0);
    }

    /** Adds what no batch of the log has yet, unless a sighting proves as much. */
    void logWith(LogBatch.Builder batch, Sightings sightings) {
        since(logged, progress -> {
            if (progress.getSyncs() > sightings.of(progress.getNode()).getSyncs()) {
                batch.addHearsay(progress);
            }
        });
        logged = serial;
    }

    private void since(long last, Consumer<DiskProgress> action) {
        for (Item item : byNode.sequencedValues().reversed()) {
            if (item.serial <= last) {
                break;
            }
            action.accept(item.progress);
        }
    }

    Collection<DiskProgress> without(LongPredicate gone) {
        byNode.keySet().removeIf(gone::test);
        passedOn.keySet().removeIf(gone::test);
        received.keySet().removeIf(gone::test);
        untold.removeIf(gone::test);
        return byNode.values().stream().map(Item::progress).toList();
    }
}

package dev.meander.server.home.state;

import dev.meander.geo.Span;
import dev.meander.server.config.Settings;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.storage.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which homes have the receipts of their request keys in memory. While they fit all do, so that a new leader has no read to wait
 * for. Leaders admit no more than fit on every replica, but a server may still come to hold more: it catches up, is given further homes,
 * or starts with less memory. Followers then leave theirs on the disk. So do leaders in the end, which then take no keyed write.
 */
public final class KeyResidency {
    private final Replicas replicas;
    private final long roomToLoad;

    /** A little more, since leaders learn late that a server is full. */
    private final long roomToStay;

    private final long roomForLeaders;

    public KeyResidency(Replicas replicas, Settings settings) {
        this.replicas = replicas;
        this.roomToLoad = settings.keyReceiptBytes();
        this.roomToStay = roomToLoad / 4 * 5;
        this.roomForLeaders = Math.max(roomToStay, settings.heap().keyReceiptsOfLeaders());
    }

    public void tick() {
        List<Replica> homes = new ArrayList<>(replicas.overlapping(Span.HOMES));
        homes.sort(Comparator.comparing(home -> !home.raft().isLeader()));
        long used = 0;
        for (Replica home : homes) {
            KeyReceipts keys = ((HomeState) home.state()).keys();
            long room = home.raft().isLeader() ? roomForLeaders : keys.isLoaded() ? roomToStay : roomToLoad;
            if (!keys.isListed()) {
                list(home, keys);
            } else if (used + keys.bytes() <= room) {
                used += keys.bytes();
                keys.load(replicas.readsFor(home));
            } else {
                keys.unload();
            }
        }
    }

    private void list(Replica home, KeyReceipts keys) {
        if (!keys.beginRead()) {
            return;
        }
        Span span = home.span();
        List<KeySegment> stored = new ArrayList<>();
        Disk.RowReader reader = (key, name, value) -> {
            if (KeySegment.isSegment(name)) {
                stored.add(KeySegment.ofRow(key, name, value).within(span).unloaded());
            }
        };
        Runnable end = () -> {
            home.finishApplying();
            keys.endRead();
            home.wake();
        };
        replicas.persistence()
                .readSaved(
                        home,
                        Span.of(span.start()),
                        reader,
                        _ -> {
                            end.run();
                            // A load of the whole home may have come first, and a recovery after it.
                            if (!keys.isListed()) {
                                keys.list(stored);
                            }
                        },
                        end);
    }
}

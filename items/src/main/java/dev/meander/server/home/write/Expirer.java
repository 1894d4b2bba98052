package dev.meander.server.home.write;

import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Write;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes the items of one home whose deadlines have passed, for its leader. Each delete takes its name's turn like any
 * other write, and the log decides whether the item is still due by then.
 */
final class Expirer {
    private record Due(ItemName name, HomeRow row) {}

    /** A write that names a caller keeps its row's mark, so an expiry stops no write that has waited. */
    private static final long CALLER = 1;

    private final HomeLeader home;
    private final Set<ItemName> running = new HashSet<>();

    /** Where the last look ended. Going on from there keeps items whose ground is down from holding up the rest. */
    private long nextKey;

    Expirer(HomeLeader home) {
        this.home = home;
    }

    /** Starts deletes until so many are running, as far as the queues that they join have room to spare. */
    void tick(int most) {
        if (home.state().restoreFence().isMirror()) {
            // Only the source knows whether a time to live has been renewed.
            return;
        }
        long expired = home.time.expiredMillis();
        if (expired != 0 && home.state().mayBeDue(expired) && running.size() < most) {
            delete(expired, most);
        }
        if (expired != 0 && running.size() < most) {
            home.findExpired(home.time.expectedMillis());
        }
    }

    private void delete(long expired, int most) {
        Set<ItemName> due = new LinkedHashSet<>();
        nextKey = home.state().table().due(nextKey, expired, name -> {
            ItemName item = new ItemName(name);
            if (!running.contains(item)) {
                due.add(item);
            }
            return running.size() + due.size() < most;
        });
        List<Due> oldestFirst = due.stream()
                .map(name -> new Due(name, home.state().table().get(name)))
                .sorted(Comparator.comparingLong(item -> item.row.deadline()))
                .toList();
        for (Due item : oldestFirst) {
            ItemName name = item.name;
            if (!home.ground.invite(name.groundKey(item.row.cell()))) {
                continue;
            }
            if (!home.log.invite()) {
                return;
            }
            running.add(name);
            Write delete = Write.newBuilder()
                    .setName(name.toWire())
                    .setDelete(true)
                    .setBackground(true)
                    .setCaller(CALLER)
                    .build();
            home.submit(new HomeLeader.Request(name, delete, HomeLeader.Terms.NONE, result -> running.remove(name)));
        }
    }
}

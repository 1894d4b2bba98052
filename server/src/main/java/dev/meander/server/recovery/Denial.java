package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.HomeRow;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.ReplicaRecord;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out which of some items are deleted, by what can be read of a copy of their home. Those are the items
 * whose version it has given out, and that neither its rows nor its log have, unless a bad block may hold their row.
 */
final class Denial implements Disk.RowReader {
    private final Set<ItemName> denied = new HashSet<>();

    private Denial() {}

    static void run(
            Shelf shelf,
            ReplicaRecord home,
            List<Place> items,
            Consumer<RecoveryReply.Builder> done,
            Consumer<String> failed) {
        Denial denial = new Denial();
        List<Place> known = items.stream()
                .filter(item -> item.getVersion() <= home.getMeta().getMark())
                .toList();
        known.forEach(item -> denial.denied.add(ItemName.of(item.getName())));
        for (Command command : new Tail(home, shelf::record).commands()) {
            command.getHome().getWritesList().stream()
                    .filter(write -> !write.getDelete())
                    .forEach(write -> denial.denied.remove(ItemName.of(write.getName())));
            command.getHome().getMend().getRowsList().forEach(row -> denial.denied.remove(ItemName.of(row.getName())));
        }
        Runnable answer = () -> done.accept(RecoveryReply.newBuilder()
                .addAllGone(known.stream()
                        .filter(item -> denial.denied.contains(ItemName.of(item.getName())))
                        .toList()));
        shelf.read(home, denial, answer, failed);
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (HomeRow.decode(ByteBuffer.wrap(value)).exists()) {
            denied.remove(new ItemName(name));
        }
    }

    @Override
    public boolean salvages() {
        return true;
    }

    @Override
    public void skipped(Span keys) {
        denied.removeIf(name -> keys.contains(name.homeKey()));
    }
}

package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.ground.StepService;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.range.store.SavedState;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks for items by name, and for kept rows, all over one set-aside folder: in its rows, and in the steps that only its log has. */
public final class SetAsideSearch implements Disk.RowReader {
    /** In place of a folder. It comes before all of them. */
    public static final String DISK_IN_USE = ".";

    private static final int PAGE_BYTES = 4 << 20;

    interface DiskInUse {
        void read(Span span, Disk.RowReader reader, Runnable done);
    }

    private final Predicate<ByteString> wanted;
    private final Map<ByteBuffer, ItemName> kept;
    private final Key from;
    /** The finds at the lowest keys, as the steps that would put them back. */
    private final TreeMap<Key, List<Change>> found = new TreeMap<>();

    private Key end;
    private long bytes;

    private SetAsideSearch(Predicate<ByteString> wanted, List<Place> notes, Key from, Key end) {
        this.wanted = wanted;
        this.kept = RecallPage.byRowName(notes);
        this.from = from;
        this.end = end;
    }

    /** The first page of a span that has been rebuilt: the items with these versions or, if none is given, a list of all. */
    static void pageOf(Rebuild copy, Span span, Set<Long> versions, Consumer<RecoveryReply.Builder> done) {
        SetAsideSearch search = new SetAsideSearch(_ -> true, List.of(), span.start(), span.end());
        Disk.RowReader picker = (key, name, value) -> {
            if (GroundRows.isItem(name) && (versions.isEmpty() || versions.contains(Rows.version(value, 0)))) {
                Change item = GroundRows.arrival(key.cell(), new ItemName(name), value);
                search.add(
                        versions.isEmpty()
                                ? item.toBuilder()
                                        .clearValue()
                                        .clearAttributes()
                                        .build()
                                : item);
            }
        };
        copy.read(
                span,
                picker,
                () -> search.end.isBefore(span.end()),
                () -> done.accept(search.finds().setNext(Wire.of(search.end))));
    }

    /** Gives one page. Folders are taken in order of name, and one that cannot be read is passed over. */
    static void run(
            RecoveryRequest request,
            DiskInUse disk,
            SetAside setAside,
            Function<Disk.Recovered, SavedState> parse,
            Consumer<RecoveryReply.Builder> done) {
        RecoveryRequest.Search asked = request.getSearch();
        Set<ByteString> names = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        names.addAll(asked.getNamesList());
        Span rest = new Span(Wire.key(request.getKey()), Span.GROUND.end());
        SetAsideSearch search = new SetAsideSearch(names::contains, asked.getNotesList(), rest.start(), rest.end());
        setAside.list(listing -> {
            NavigableMap<String, Disk.Recovered> folders = new TreeMap<>(listing.folders());
            String folder = asked.getFolder().equals(DISK_IN_USE) ? DISK_IN_USE : folders.ceilingKey(asked.getFolder());
            if (folder == null) {
                done.accept(RecoveryReply.newBuilder());
                return;
            }
            Runnable answer = () -> done.accept(search.page(folder, folders.higherKey(folder)));
            if (folder.equals(DISK_IN_USE)) {
                Iterator<Key> keys = asked.getNotesList().stream()
                        .map(note -> ItemName.of(note.getName()).groundKey(note.getCell()))
                        .filter(rest::contains)
                        .sorted()
                        .distinct()
                        .iterator();
                search.readEach(keys, disk, answer);
                return;
            }
            SavedState saved = parse.apply(requireNonNull(folders.get(folder)));
            // Ground that has moved away is only for keys with no later copy. It may hold what has been dropped since.
            if (asked.getNotesCount() > 0
                    || (asked.getNodesList().contains(saved.node().getNode()) && !Remnants.hasMoved(folder))) {
                saved.replicas().forEach(search::addLog);
                setAside.read(folder, rest, search, answer, _ -> answer.run());
            } else {
                answer.run();
            }
        });
    }

    private void readEach(Iterator<Key> keys, DiskInUse disk, Runnable done) {
        Key key = keys.hasNext() ? keys.next() : end;
        if (key.isBefore(end)) {
            disk.read(Span.of(key), this, () -> readEach(keys, disk, done));
        } else {
            done.run();
        }
    }

    private void addLog(ReplicaRecord record) {
        for (Command command : new Tail(record, _ -> null).commands()) {
            command.getSteps().getStepsList().stream()
                    // A patch has only part of an item, and a check none of it.
                    .filter(step -> step.getArrive() && !step.hasPatch() && !step.hasCheck())
                    .filter(step -> wanted.test(step.getName()))
                    .forEach(step ->
                            add(step.toBuilder().clearOrigin().clearFresh().build()));
        }
    }

    @Override
    public boolean salvages() {
        return true;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (GroundRows.isItem(name) && wanted.test(UnsafeByteOperations.unsafeWrap(name))) {
            add(GroundRows.arrival(key.cell(), new ItemName(name), value));
        } else if (KeptRows.isKept(name)) {
            ItemName item = kept.get(ByteBuffer.wrap(name));
            if (item != null) {
                add(GroundRows.arrival(key.cell(), item, value));
            }
        }
    }

    private void add(Change arrival) {
        Key key = StepService.keyOf(arrival);
        if (key.isBefore(from) || !key.isBefore(end)) {
            return;
        }
        List<Change> here = found.computeIfAbsent(key, _ -> new ArrayList<>());
        Predicate<Change> sameItem = other -> other.getName().equals(arrival.getName());
        if (here.stream().filter(sameItem).allMatch(other -> other.getVersion() < arrival.getVersion())) {
            bytes -= size(here);
            here.removeIf(sameItem);
            here.add(arrival);
            bytes += size(here);
        }
        while (bytes > PAGE_BYTES && found.size() > 1) {
            end = found.lastKey();
            bytes -= size(requireNonNull(found.remove(end)));
        }
    }

    private static long size(List<Change> changes) {
        return changes.stream().mapToLong(Change::getSerializedSize).sum();
    }

    private RecoveryReply.Builder finds() {
        return RecoveryReply.newBuilder().addAllFound(Iterables.concat(found.values()));
    }

    private RecoveryReply.Builder page(String folder, @Nullable String nextFolder) {
        RecoveryReply.Builder page = finds();
        return end.equals(Span.GROUND.end())
                ? page.setNextFolder(requireNonNullElse(nextFolder, ""))
                : page.setNextFolder(folder).setNext(Wire.of(end));
    }
}

package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Evidence;
import dev.meander.wire.Losses;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * The items that are set back, given up or in doubt. Mending erases the evidence of that, so the servers save these lists first, and
 * keep them until a run has shown them to the operator. A run that follows an interrupted one adds to them.
 */
final class DamageLists {
    /** Of the names that are saved of each list. */
    private static final int SAVED_BYTES = 256 << 10;

    private final Function<Losses, CompletableFuture<Void>> store;
    private final Tally setBack = new Tally(Findings.Items.NAMED);
    private final Tally gone = new Tally(Findings.Items.NAMED);
    /** Several steps of a run may list one item, so it keeps every name. */
    private final Tally unsure = new Tally(Integer.MAX_VALUE);

    private final Set<String> files = new LinkedHashSet<>();
    private final SpanSet badBlocks = new SpanSet();
    private final Map<ItemName, Long> untraced = new LinkedHashMap<>();
    private final Map<ItemName, Long> returning = new LinkedHashMap<>();
    private boolean inherited;
    private boolean sent;
    private long cluster;
    private long serial;
    private boolean changed;

    /** Earlier runs have counted all items with a home key before this. */
    private Key counted = Key.FIRST_HOME;

    DamageLists(Function<Losses, CompletableFuture<Void>> store) {
        this.store = store;
    }

    /**
     * Call before anything is added.
     *
     * @param sameLoss false if ranges are lost now, which may harm items that an earlier run has found sound
     */
    void inherit(long cluster, Losses saved, boolean sameLoss) {
        this.cluster = cluster;
        serial = saved.getSerial();
        setBack.inherit(saved.getSetBack());
        gone.inherit(saved.getGone());
        unsure.inherit(saved.getUnsure());
        files.addAll(saved.getFilesList());
        saved.getUntracedList().forEach(item -> untraced.put(ItemName.of(item.getName()), item.getVersion()));
        saved.getReturningList().forEach(row -> returning.put(ItemName.of(row.getName()), row.getVersion()));
        // No comparison can clear an item whose name is not known.
        unsure.count += saved.getUntracedUnnamed();
        inherited = hasItems() || !untraced.isEmpty();
        saved.getDamagedList().forEach(keys -> badBlocks.add(Wire.span(keys)));
        if (sameLoss && saved.hasCountedTo()) {
            counted = Wire.key(saved.getCountedTo());
        }
    }

    boolean hasInherited() {
        return inherited;
    }

    void add(ItemName name, ItemRepair.Harm harm) {
        changed |= switch (harm) {
            case NONE -> false;
            case SET_BACK -> setBack.add(name);
            // The file has a copy of it.
            case LOST -> !unsure.names.contains(name) && gone.add(name);
            case UNSURE -> unsure.add(name);
        };
    }

    /** An item of lost ground that its damaged home leaves out. Founding that home erases the last trace of it. */
    void addUntraced(ItemName name, long version) {
        changed = true;
        untraced.merge(name, version, Math::max);
    }

    /** The comparison has met this item, and will list it if it is harmed. But it does not know of the write that the home has left out. */
    void traced(ItemName name, List<Evidence> evidence) {
        Long known = untraced.get(name);
        if (known == null) {
            return;
        }
        if (evidence.stream().allMatch(each -> each.getVersion() < known)) {
            if (evidence.stream().noneMatch(each -> each.getKind() == Evidence.Kind.ITEM)) {
                return;
            }
            add(name, ItemRepair.Harm.SET_BACK);
        }
        untraced.remove(name);
        changed = true;
    }

    /** After the comparison, those that it has not met are unsure. */
    void listUntraced(BiPredicate<ItemName, Long> isDropped) {
        changed |= !untraced.isEmpty();
        untraced.forEach((name, version) -> {
            if (!isDropped.test(name, version)) {
                add(name, ItemRepair.Harm.UNSURE);
            }
        });
        untraced.clear();
    }

    /** Where the rows of some unsure items are. */
    void addFile(String file) {
        changed |= files.add(file);
    }

    /** Before this row is put back. It gets a new version, which would not tell a later run which rows it has outdated. */
    void addReturning(ItemName name, long version) {
        if (unsure.names.contains(name)) {
            changed = true;
            returning.put(name, version);
        }
    }

    /** The version of the row that this or an interrupted run has begun to put back, if any. */
    Optional<Long> returning(ItemName name) {
        return Optional.ofNullable(returning.get(name));
    }

    /** These items are back on the ground, and those rows are out of the files. */
    void returned(Set<ItemName> items, UnsureFile.Removed removed) {
        changed |= returning.keySet().removeAll(items);
        changed |= !removed.items().isEmpty();
        unsure.names.removeAll(removed.items());
        unsure.count -= removed.items().size();
        files.removeAll(removed.files());
    }

    private boolean hasItems() {
        return setBack.count + gone.count + unsure.count > 0;
    }

    /** Of a best copy. No survey shows it once its range has been founded, and other ranges may still be lost then. */
    void addBadBlock(Span keys) {
        changed = true;
        badBlocks.add(keys);
    }

    /** Also those that interrupted runs have seen. */
    SpanSet badBlocks() {
        return badBlocks;
    }

    /** Before the items that have been added are mended. They include all with a home key before {@code end}. */
    CompletableFuture<Void> save(Key end) {
        if (!changed) {
            return completedFuture(null);
        }
        changed = false;
        Losses.Builder losses = Losses.newBuilder();
        if (unsure.count > 0) {
            losses.setUnsure(unsure.toSave()).addAllFiles(files);
        }
        losses.addAllUntraced(toSave(untraced)).addAllReturning(toSave(returning));
        losses.setUntracedUnnamed(untraced.size() - losses.getUntracedCount());
        return send(losses.setSetBack(setBack.toSave())
                .setGone(gone.toSave())
                .addAllDamaged(Lists.transform(badBlocks.spans(), Wire::of))
                .setCountedTo(Wire.of(Key.max(counted, end))));
    }

    private static List<Place> toSave(Map<ItemName, Long> versions) {
        List<Place> saved = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<ItemName, Long> item : versions.entrySet()) {
            bytes += item.getKey().bytes().length;
            if (bytes <= SAVED_BYTES) {
                saved.add(Place.newBuilder()
                        .setName(item.getKey().toWire())
                        .setVersion(item.getValue())
                        .build());
            }
        }
        return saved;
    }

    /** Once they have been shown. */
    CompletableFuture<Void> forget() {
        return !inherited && !sent && badBlocks.isEmpty() ? completedFuture(null) : send(Losses.newBuilder());
    }

    private CompletableFuture<Void> send(Losses.Builder losses) {
        sent = true;
        return store.apply(losses.setCluster(cluster).setSerial(++serial).build());
    }

    Findings.Items setBack() {
        return setBack.items();
    }

    Findings.Items gone() {
        return gone.items();
    }

    Findings.Items unsure() {
        return unsure.items();
    }

    List<String> files() {
        return List.copyOf(files);
    }

    private final class Tally {
        final Set<ItemName> names = new LinkedHashSet<>();
        long count;
        /** Earlier runs have counted items that they have not named. */
        boolean unnamed;

        private final int mostNames;

        Tally(int mostNames) {
            this.mostNames = mostNames;
        }

        void inherit(Losses.Items saved) {
            saved.getFirstList().forEach(name -> names.add(ItemName.of(name)));
            count = saved.getCount();
            unnamed = count > names.size();
        }

        /** False for one that an earlier run has counted, and has not got to mend. */
        boolean add(ItemName name) {
            if (names.contains(name) || (unnamed && name.homeKey().isBefore(counted))) {
                return false;
            }
            count++;
            if (names.size() < mostNames) {
                names.add(name);
            }
            return true;
        }

        Losses.Items.Builder toSave() {
            Losses.Items.Builder saved = Losses.Items.newBuilder().setCount(count);
            long bytes = 0;
            for (ItemName name : names) {
                bytes += name.bytes().length;
                if (bytes > SAVED_BYTES) {
                    break;
                }
                saved.addFirst(name.toWire());
            }
            return saved;
        }

        Findings.Items items() {
            return new Findings.Items(
                    count, names.stream().limit(Findings.Items.NAMED).toList());
        }
    }
}

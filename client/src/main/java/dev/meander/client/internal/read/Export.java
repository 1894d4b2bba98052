package dev.meander.client.internal.read;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Span;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.NameSlices;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.RowPage;
import dev.meander.protocol.Rows;
import dev.meander.protocol.SipHash;
import dev.meander.protocol.Wire;
import dev.meander.wire.ScanRequest;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each item once, in any length of time and however items move. A <em>pass</em> has three steps:
 *
 * <ol>
 *   <li>The homes give a {@link Baseline}.
 *   <li>A {@link GroundWalk} gives the rows that are no newer, of which a name has one at most. Their names are kept.
 *   <li>A {@link HomeWalk} gives the items that have changed since the baseline, but for those names.
 * </ol>
 *
 * An item that step 3 finds unchanged lay in one place throughout step 2, which has therefore given it. That is not so
 * if a restore of disks has undone a move. So where another process answers for a home than in step 1, step 3 lists all
 * its names and gives those that are missing. It fails if step 2 has given one twice.
 *
 * <p>Names that do not fit in memory go to the client's scratch folder. Without room there, each of several passes takes a
 * part of them, and reads all the ground for that.
 */
public final class Export {
    /** To read so many rows in order costs about as much as to look one up. */
    private static final int ROWS_PER_LOOKUP = 64;

    /** A page from the disk starts with a block of each run, which should be the lesser part of its work. */
    private static final int SEARCH_PAGES_PER_PAGE = 4;

    /** The smallest rows take up to so many times their bytes while they wait in an {@link ItemPage}. */
    private static final int GROWTH = 4;

    private static final int LEAST_PAGE_BYTES = 32 << 10;

    private final Scope scope;
    private final Set<String> layers;
    private final Span homes;
    private final Sieve sieve;
    private final PageQueue<List<Item>> pages;

    /**
     * Which items may be left out: those off this ground, and those that do not match. The others may still come.
     *
     * @param isRare whether few are expected to pass
     */
    public record Sieve(Predicate<Span> ground, Filter where, boolean isRare) {
        public static final Sieve NONE = new Sieve(span -> true, Filter.ALL, false);

        public static Sieve rare(Filter where) {
            return new Sieve(span -> true, where, true);
        }
    }

    public Export(Scope scope, Set<String> layers, Span homes, Sieve sieve, PageQueue<List<Item>> pages) {
        this.scope = scope;
        this.layers = layers;
        this.homes = homes;
        this.sieve = sieve;
        this.pages = pages;
    }

    /** One of so many equal runs of home keys, from 0. */
    public static Span slice(int slice, int slices) {
        if (slice < 0 || slice >= slices) {
            throw Checks.invalid("there is no slice " + slice + " of " + slices + "; they count from 0");
        }
        return NameSlices.span(slice, slices);
    }

    public void start() {
        scope.bePatient();
        Baseline.take(scope, layers, baseline -> {
            long names = expected(baseline, homes);
            long most = sieve.isRare ? names : mostNames();
            if (Math.min(names, most) * ROWS_PER_LOOKUP <= baseline.items) {
                new HomeWalk(scope, baseline, homes, layers, null, this::isWanted, pages, this::finish).start();
            } else {
                pass(baseline, 0, (int) LongMath.divide(names, most, RoundingMode.CEILING));
            }
        });
    }

    private void pass(Baseline baseline, int pass, int passes) {
        Span part = NameSlices.part(homes, pass, passes);
        SipHash hash = new SipHash(
                scope.cluster.loop.random().nextLong(),
                scope.cluster.loop.random().nextLong());
        long names = sieve.isRare ? 0 : expected(baseline, part);
        GivenNames given = new GivenNames(hash, part, names, filesFor(names));
        Runnable next = pass + 1 == passes
                ? this::finish
                : () -> Baseline.take(scope, layers, newer -> pass(newer, pass + 1, passes));

        ScanRequest question = ScanRequest.newBuilder()
                .setHomes(Wire.of(part))
                .setWhere(sieve.where.toWire())
                .addAllLayers(layers.size() > RequestLimits.MAX_LAYERS ? Set.of() : layers)
                .setPageBytes(pageBytes())
                .build();
        GroundWalk unchanged = new GroundWalk(
                scope,
                question,
                sieve.ground,
                pages::room,
                rows -> give(rows, baseline, given),
                () -> giveChanged(baseline, given, 0, next));
        pages.onRoom(unchanged::resume);
        scope.renew();
        unchanged.resume();
    }

    private void giveChanged(Baseline baseline, GivenNames given, int part, Runnable then) {
        Runnable next = part + 1 == given.parts() ? then : () -> giveChanged(baseline, given, part + 1, then);
        try {
            new HomeWalk(scope, baseline, given.load(part), layers, given, this::isWanted, pages, next).start();
        } catch (IOException e) {
            fail(e);
        }
    }

    /** A full queue of such pages takes half as much memory as the names may. */
    private int pageBytes() {
        long fitting = scope.options.maxAnswerBytes() / 2 / PageQueue.CAPACITY / GROWTH;
        return (int) Math.min(
                Math.max(LEAST_PAGE_BYTES, fitting),
                IntMath.saturatedMultiply(scope.options.pageBytes(), SEARCH_PAGES_PER_PAGE));
    }

    private long namesInMemory() {
        return Math.max(1, scope.options.maxAnswerBytes() / GivenNames.BYTES_PER_NAME);
    }

    /** Of one pass. */
    private long mostNames() {
        Path folder = scope.scratchFolder();
        long inFiles = folder == null
                ? 0
                : Math.min(
                        NameFiles.room(folder), LongMath.saturatedMultiply(namesInMemory(), NameFiles.MAX_PARTS / 2));
        return Math.max(namesInMemory(), inFiles);
    }

    private @Nullable NameFiles filesFor(long names) {
        Path folder = scope.scratchFolder();
        if (folder == null || names <= namesInMemory() || names > 2 * NameFiles.room(folder)) {
            return null;
        }
        NameFiles files = new NameFiles(folder);
        scope.onRelease(files::close);
        return files;
    }

    private void fail(IOException cause) {
        scope.fail(Errors.onLoop(
                ErrorCode.TOO_LARGE, "the export cannot keep its names in " + scope.scratchFolder() + ": " + cause));
    }

    private void give(ByteString rows, Baseline baseline, GivenNames given) {
        List<Supplier<Item>> items = new ArrayList<>();
        RowPage.forEach(rows, (name, row) -> {
            if (Rows.version(row, 0) <= baseline.versionAt(name.homeKey()) && isWanted(name)) {
                try {
                    given.add(name);
                } catch (IOException e) {
                    fail(e);
                }
                long millis = baseline.millisAt(name.homeKey());
                items.add(() -> Item.ofStored(name, row, millis));
            }
        });
        if (!items.isEmpty()) {
            pages.add(new ItemPage(items));
        }
    }

    private boolean isWanted(ItemName name) {
        return layers.isEmpty() || layers.contains(name.layer());
    }

    private static long expected(Baseline baseline, Span part) {
        return (long) Math.ceil(baseline.wanted * (width(part) / width(Span.HOMES)));
    }

    private static double width(Span homes) {
        return (double) (homes.end().cell() - homes.start().cell());
    }

    private void finish() {
        pages.finish(List.of());
    }
}

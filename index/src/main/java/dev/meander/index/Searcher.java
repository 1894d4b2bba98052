package dev.meander.index;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Area;
import dev.meander.geo.Span;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Wire;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.List;

/** Answers queries from the indexes of one server. It reuses its buffers, so it serves one thread. */
public final class Searcher {
    public static final int MAX_LIMIT = 10_000;
    public static final int DEFAULT_PAGE_BYTES = 256 << 10;

    /** Twice this without values. */
    public static final int MAX_PAGE_BYTES = 1 << 20;
    /** A nearest search cannot stop halfway, so past this size it leaves out values and attributes. */
    public static final int MAX_NEAREST_BYTES = 8 << 20;

    private static final int KEPT_BYTES = 3 << 20;

    /** A thread whose searches have taken rows from fewer blocks would not repay the {@link VectorWarmUp}. */
    private static final int BUSY_BLOCKS = 50_000;

    private final Candidates candidates = new Candidates();
    private ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
    private Kernels kernels;
    private long blocks;

    public Searcher() {
        this(VectorWarmUp.isDone() ? new VectorKernels() : new PlainKernels());
    }

    Searcher(Kernels kernels) {
        this.kernels = kernels;
    }

    /**
     * Fills in the reply's rows or grid, answered, may_repeat, page_full, read_up_to and gave_up_at_m. The rows are valid until
     * the next search.
     *
     * @return the distance of the last row if a limit was reached, how far it came if it gave up, and otherwise the area's radius
     */
    @SuppressWarnings("ByteBufferBackingArray") // It has a whole array.
    public double search(QueryRequest request, Area area, Ground ground, QueryReply.Builder reply) {
        Search search = Search.of(request, area);
        Found found = request.hasGridZoom()
                ? count(search, request.getGridZoom(), ground, reply)
                : find(search, ground, search.isNearest() ? List.of() : area.covering(), false);
        if (found.gaveUp) {
            reply.setGaveUpAtM(found.radiusMeters);
            return found.radiusMeters;
        }
        int most = found.mostBytes();
        if (most > buffer.capacity() || (buffer.capacity() > KEPT_BYTES && most <= KEPT_BYTES / 2)) {
            buffer = ByteBuffer.allocate(most + most / 4);
        }
        found.copyTo(buffer.clear());
        reply.setRowGroups(UnsafeByteOperations.unsafeWrap(buffer.array(), 0, buffer.position()))
                .setPageFull(found.pageFull)
                .setMayRepeat(found.mayRepeat);
        if (found.readUpTo != null) {
            reply.setReadUpTo(found.readUpTo);
        }
        for (Span span : found.answered.spans()) {
            reply.addAnswered(Wire.of(span));
        }
        return found.radiusMeters;
    }

    /**
     * Chooses the rows of a whole answer, and copies none yet. If it says that the page is full, they are of no use.
     *
     * @param covering holds all of the area. A nearest search needs none.
     * @throws IllegalArgumentException if the limit is above {@link #MAX_LIMIT}, or comes without a centre
     */
    public Found find(Search search, Ground ground, List<Span> covering) {
        return find(search, ground, covering, true);
    }

    private Found find(Search search, Ground ground, List<Span> covering, boolean onlyWhole) {
        Found found = begin(search);
        if (search.limit() == 0) {
            AreaSearch page = new AreaSearch(search, onlyWhole, kernels, found.hits, found.answered);
            found.pageFull = !page.run(new Survey(ground), covering);
            found.mayRepeat = page.mayRepeat();
            if (!onlyWhole && found.hits.bytes() > search.pageBytes()) {
                SharedKey.cut(search, found);
            }
        } else if (!search.isNearest()) {
            RankedSearch ranked = new RankedSearch(search, vicinity(search), kernels, found.hits, found.answered);
            found.pageFull = !ranked.run(new Survey(ground), covering);
            found.gaveUp = ranked.gaveUp() || found.hits.bytes() > MAX_NEAREST_BYTES;
        } else {
            NearestSearch nearest =
                    new NearestSearch(search, vicinity(search), kernels, candidates, found.hits, found.answered);
            found.radiusMeters = nearest.run(new Survey(ground), !onlyWhole);
            found.gaveUp = nearest.gaveUp();
            if (found.hits.bytes() > MAX_NEAREST_BYTES) {
                found.hits.makeBare();
                found.pageFull = true;
            }
        }
        blocks += 1 + found.hits.size;
        return found;
    }

    private Found count(Search search, int zoom, Ground ground, QueryReply.Builder reply) {
        Found found = begin(search);
        found.pageFull = !new GridSearch(search, kernels, zoom, reply, found.answered).run(new Survey(ground));
        return found;
    }

    private Found begin(Search search) {
        if (blocks >= BUSY_BLOCKS && kernels instanceof PlainKernels) {
            blocks = 0;
            VectorWarmUp.begin();
            kernels = VectorWarmUp.isDone() ? new VectorKernels() : kernels;
        }
        Found found = new Found(search);
        found.radiusMeters =
                search.area() instanceof Vicinity near ? near.circle().radiusMeters() : 0;
        return found;
    }

    private static Vicinity vicinity(Search search) {
        long limit = Integer.toUnsignedLong(search.limit());
        if (limit > MAX_LIMIT) {
            throw new IllegalArgumentException("limit must be at most " + MAX_LIMIT + ", not " + limit);
        }
        if (search.area() instanceof Vicinity near) {
            return near;
        }
        throw new IllegalArgumentException("a limit needs a centre");
    }
}

package dev.meander.launch;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.server.config.Settings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to back ZGC's heap with huge pages. Searches wait for memory more than for anything else, and small pages
 * nearly double each wait. ZGC's heap is shared memory, which by default gets none unless the process asks for each with
 * {@code MADV_COLLAPSE}. Kernels before 6.1 refuse that, as do those whose {@code shmem_enabled} is {@code deny}.
 *
 * <p>The kernel copies each page, in a millisecond or so. That would slow a start, so it begins once the server has been ready for
 * as long as it took to start, and takes a twentieth of the processors. See journal/huge-pages.md.
 */
final class HugePages {
    private static final Logger LOG = LoggerFactory.getLogger(HugePages.class);

    private static final Path MAPS = Path.of("/proc/self/maps");
    private static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;

    /** After so many refusals in a row, the kernel either cannot or has no huge page to spare. */
    private static final int MOST_REFUSALS = 8;

    private static final int SHARE_OF_PROCESSORS = 20;

    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private static final Duration LONGEST_START = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration PAUSE_AFTER_REFUSALS = Duration.ofMinutes(10);

    private final MethodHandle madvise;

    /** The address of room for one huge page, which nothing else uses. */
    private final long scratch = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES).address();

    /** The addresses of the heap's pages that are huge. */
    private final Set<Long> done = new HashSet<>();

    @SuppressWarnings("restricted")
    HugePages() {
        Linker linker = Linker.nativeLinker();
        madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }

    /** Follows the heap as it grows, on a thread of its own. */
    static void start() {
        if (Files.exists(MAPS) && !STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("huge-pages").daemon().start(HugePages::run);
        }
    }

    private static void run() {
        try {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(
                    Math.min(ManagementFactory.getRuntimeMXBean().getUptime(), LONGEST_START.toMillis())));
            HugePages pages = heapPages().isEmpty() ? null : new HugePages();
            while (pages != null) {
                Uninterruptibles.sleepUninterruptibly(pages.collapseNew() ? PAUSE : PAUSE_AFTER_REFUSALS);
            }
        } catch (Throwable e) {
            LOG.info("the heap keeps small pages: {}", e.toString());
        }
    }

    /** False if the kernel keeps refusing. */
    boolean collapseNew() throws Throwable {
        List<Long> pages = heapPages();
        done.retainAll(new HashSet<>(pages));
        int refusals = 0;
        // The servers of a local cluster are each told their share.
        int processors = Integer.getInteger(
                Settings.MOST_QUERY_THREADS, Runtime.getRuntime().availableProcessors());
        int rests = Math.max(1, SHARE_OF_PROCESSORS / Math.max(1, processors) - 1);
        for (long page : pages) {
            if (done.contains(page)) {
                continue;
            }
            long began = System.nanoTime();
            warmNextPage();
            if (advise(page, MADV_COLLAPSE)) {
                done.add(page);
                refusals = 0;
            } else if (++refusals == MOST_REFUSALS) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(rests * (System.nanoTime() - began)));
        }
        return true;
    }

    /**
     * Touches a huge page and frees it, which makes it the kernel's next. A virtual machine's host may take 5 ms to supply a
     * page at its first touch, and in the middle of a copy the server's threads would wait for that.
     */
    private void warmNextPage() throws Throwable {
        for (int advice : new int[] {MADV_HUGEPAGE, MADV_POPULATE_WRITE, MADV_DONTNEED}) {
            var _ = advise(scratch, advice);
        }
    }

    private boolean advise(long page, int advice) throws Throwable {
        return (int) madvise.invokeExact(page, PAGE_BYTES, advice) == 0;
    }

    /** None under any other collector. */
    private static List<Long> heapPages() throws IOException {
        List<Long> pages = new ArrayList<>();
        for (String line : Files.readAllLines(MAPS)) {
            if (line.contains("/memfd:java_heap")) {
                List<String> ends = Splitter.onPattern("[- ]").splitToList(line);
                long end = Long.parseUnsignedLong(ends.get(1), 16);
                for (long page = Long.parseUnsignedLong(ends.get(0), 16); page < end; page += PAGE_BYTES) {
                    pages.add(page);
                }
            }
        }
        return pages;
    }
}

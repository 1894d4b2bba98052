package dev.meander.launch;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for a short time slice. Since 6.12, a thread that wakes takes the core from one with a longer slice, where it
 * would have waited for up to 3 ms. Its share of the processor stays the same, and earlier kernels ignore the request.
 */
final class TimeSlice {
    /** Enough for a usual search on a cold core. */
    static final long SHORT_NANOS = 300_000;

    private static final Logger LOG = LoggerFactory.getLogger(TimeSlice.class);

    /** The number of sched_setattr, which most C libraries do not wrap. That of sched_getattr is the next. */
    private static final Map<String, Long> SET_BY_PLATFORM = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    // Of struct sched_attr.
    private static final long BYTES = 48;
    private static final long POLICY_AT = 4;
    private static final long FLAGS_AT = 8;
    private static final long RUNTIME_AT = 24;
    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private TimeSlice() {}

    /** For that thread, and not for those that it starts. Linking takes 0.1 s, so the thread is not kept waiting for it. */
    static CompletableFuture<Void> shorten(Executor thread) {
        Long set = SET_BY_PLATFORM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        return set == null || mayHaveSystemCallFilter()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.supplyAsync(
                                TimeSlice::link,
                                task -> Thread.ofPlatform().daemon().start(task))
                        .thenAcceptAsync(syscall -> shortenOwn(syscall, set), thread);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }

    private static void shortenOwn(MethodHandle syscall, long set) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(BYTES, Long.BYTES);
            if ((long) syscall.invokeExact(set + 1, 0L, attributes, BYTES, 0L) == 0
                    && attributes.get(JAVA_INT, POLICY_AT) == SCHED_OTHER) {
                attributes.set(JAVA_LONG, FLAGS_AT, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_AT, SHORT_NANOS);
                var _ = (long) syscall.invokeExact(set, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable e) {
            LOG.info("searches keep the usual time slice: {}", e.toString());
        }
    }

    /** A filter may kill the process for this call, as systemd's {@code SystemCallFilter=~@resources} does. */
    static boolean mayHaveSystemCallFilter() {
        try {
            return !Files.readString(Path.of("/proc/self/status")).contains("Seccomp:\t0");
        } catch (IOException e) {
            return true;
        }
    }
}

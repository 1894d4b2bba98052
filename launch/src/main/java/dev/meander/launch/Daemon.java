package dev.meander.launch;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.net.SlowCallLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** A process that runs until it is told to stop, and ends at once rather than run on in an unknown state. */
abstract class Daemon implements Callable<Integer> {
    /** Starting it again the same way will not help. */
    static final int REFUSED = 2;

    static final int FAILED = 1;

    private static final Duration STOP_PATIENCE = Duration.ofSeconds(15);

    final Logger log = LoggerFactory.getLogger(getClass());

    @Option(
            names = "--slow-call-ms",
            paramLabel = "MS",
            description = "Log the calls that take this long. Default: " + SlowCallLog.DEFAULT_MILLIS + ".")
    private int slowCallMillis = SlowCallLog.DEFAULT_MILLIS;

    final SlowCallLog newSlowCallLog() {
        return new SlowCallLog(Duration.ofMillis(slowCallMillis));
    }

    /** Returns the exit status, soon after {@link #stop}. */
    abstract int run() throws IOException;

    /** Called from another thread, on SIGTERM or Ctrl-C. */
    abstract void stop();

    @Override
    public final Integer call() {
        Thread.ofPlatform().name("compiler-priority").daemon().start(CompilerPriority::lower);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> crash(failure));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop();
            Uninterruptibles.sleepUninterruptibly(STOP_PATIENCE);
            log.warn("Gave up on a clean stop");
        }));
        int status = FAILED;
        try {
            status = run();
        } catch (IllegalArgumentException | LaunchException e) {
            log.error("{}", e.getMessage());
            status = REFUSED;
        } catch (IOException | UncheckedIOException e) {
            log.error("{}", Messages.of(e));
        } catch (RuntimeException e) {
            crash(e);
        }
        // Halting is the only way to choose the status after a signal.
        Runtime.getRuntime().halt(status);
        return status;
    }

    final void crash(Throwable failure) {
        try {
            log.error("Halting after an unexpected failure", failure);
        } finally {
            Runtime.getRuntime().halt(FAILED);
        }
    }
}

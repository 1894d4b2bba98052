package dev.meander.launch;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the optimizing compiler give way when the cores are full. A process that starts under load needs the quick compiler's
 * code for thousands of methods first. The other takes a hundred times as long for each, and would have an equal share.
 * See journal/cold-code.md.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final Path THREADS = Path.of("/proc/self/task");

    /** A third of a usual thread's share. It cannot be undone, and with less, a server that stays full would stay slow. */
    private static final int NICER_BY = 5;

    private static final int NICE_AFTER_NAME = 16;

    private CompilerPriority() {}

    /** On Linux, where each thread has its own. */
    static void lower() {
        if (!Files.isDirectory(THREADS)) {
            return;
        }
        try {
            List<String> command = new ArrayList<>(
                    List.of("renice", Integer.toString(niceOf(Path.of("/proc/self")) + NICER_BY), "-p"));
            optimizingThreads()
                    .forEach(thread -> command.add(thread.getFileName().toString()));
            new ProcessBuilder(command)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            LOG.info("the compiler keeps its priority: {}", Messages.of(e));
        }
    }

    static List<Path> optimizingThreads() throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            for (Path thread : threads) {
                if (isOptimizing(thread)) {
                    found.add(thread);
                }
            }
        }
        return found;
    }

    private static boolean isOptimizing(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException ended) {
            return false;
        }
    }

    static int niceOf(Path task) throws IOException {
        String stat = Files.readString(task.resolve("stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(stat.substring(stat.lastIndexOf(')') + 2))
                .get(NICE_AFTER_NAME));
    }
}

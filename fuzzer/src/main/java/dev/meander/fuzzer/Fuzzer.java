package dev.meander.fuzzer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.code_intelligence.jazzer.Jazzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs Jazzer in a process of its own, for as many seconds as the property {@code fuzz.seconds} says. */
public final class Fuzzer {
    private Fuzzer() {}

    /**
     * Throws on an exception, on an input that takes 10 s, and on running out of a small heap.
     *
     * @param target has the method {@code fuzzerTestOneInput}
     * @param instrumented patterns, separated by colons, of the classes whose coverage guides the search
     */
    public static void fuzz(Class<?> target, String instrumented, Path dir) throws IOException, InterruptedException {
        Path output = dir.resolve("output");
        int status = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-Djava.io.tmpdir=" + dir,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Jazzer.class.getName(),
                        "--target_class=" + target.getName(),
                        "--instrumentation_includes=" + instrumented,
                        "-timeout=10",
                        "-max_total_time=" + Integer.getInteger("fuzz.seconds", 5))
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();
        List<String> lines = Files.readAllLines(output, ISO_8859_1);
        if (status != 0 || lines.stream().noneMatch(line -> line.startsWith("Done "))) {
            throw new AssertionError(String.join("\n", lines));
        }
        lines.stream().filter(line -> line.matches("Done .*|#.*DONE.*")).forEach(System.out::println);
    }
}

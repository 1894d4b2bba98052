package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;

/** The script {@code meander}, laid out as in a release. */
final class Launcher {
    private Launcher() {}

    /** Installs it in the folder, and runs the shell's command there. */
    static Run run(Path dir, String command) throws IOException, InterruptedException {
        Path lib = install(dir);
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = lib.resolve("all.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return shell(dir, command);
    }

    /** Java caches no class from a folder. */
    static void installWithJars(Path dir) throws IOException {
        Path lib = install(dir);
        int count = 0;
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            Path jar = lib.resolve(count++ + ".jar");
            if (Files.isDirectory(Path.of(entry))) {
                ToolProvider.findFirst("jar")
                        .orElseThrow()
                        .run(System.out, System.err, "cf", jar.toString(), "-C", entry, ".");
            } else {
                Files.createSymbolicLink(jar, Path.of(entry).toAbsolutePath());
            }
        }
    }

    /** Returns the folder for its jars. */
    private static Path install(Path dir) throws IOException {
        Files.copy(Path.of("../meander"), dir.resolve("meander"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.createSymbolicLink(
                dir.resolve("conf"),
                Path.of("../launch/src/main/resources/dev/meander/launch").toAbsolutePath());
        return Files.createDirectory(dir.resolve("lib"));
    }

    static Run shell(Path dir, String command) throws IOException, InterruptedException {
        ProcessBuilder shell = new ProcessBuilder("bash", "-c", command).directory(dir.toFile());
        shell.environment().keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("MEANDER_OPTS", "-Xmx128m");
        Process process = shell.start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), out, err);
    }
}

package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;

/** The script {@code meander}, laid out as in a release. */
final class Launcher {
    private Launcher() {}

    /** Installs it in the folder, and runs the shell's command there. */
    static Run run(Path dir, String command) throws IOException, InterruptedException {
        Files.copy(Path.of("../meander"), dir.resolve("meander"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.createSymbolicLink(
                dir.resolve("conf"),
                Path.of("../launch/src/main/resources/dev/meander/launch").toAbsolutePath());
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(dir.resolve("lib")).resolve("all.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();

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

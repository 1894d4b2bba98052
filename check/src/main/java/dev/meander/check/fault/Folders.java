package dev.meander.check.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can befall the folder of a stopped server. */
public final class Folders {
    private Folders() {}

    public static void delete(Path folder) throws IOException {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void copy(Path from, Path to) throws IOException {
        for (Path path : walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
        }
    }

    /** Harms every file of the log, the runs or the manifest in one way, and says how. */
    static String damage(Path folder, RandomGenerator random) throws IOException {
        String part = List.of("log", "runs", "manifest").get(random.nextInt(3));
        String harm = List.of("flipped bits", "cut files").get(random.nextInt(2));
        for (Path path : walk(folder.resolve("data").resolve(part))) {
            if (!Files.isRegularFile(path) || Files.size(path) == 0) {
                continue;
            }
            switch (harm) {
                case "flipped bits" -> flipBits(path, random);
                default -> {
                    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                        file.setLength(random.nextLong(file.length()));
                    }
                }
            }
        }
        return harm + " in " + part;
    }

    /** One bit in every 4 KiB, so that the part of a log that is in use is hit. */
    private static void flipBits(Path path, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        for (int at = random.nextInt(Math.min(bytes.length, 4096)); at < bytes.length; at += 4096) {
            bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        Files.write(path, bytes);
    }

    private static List<Path> walk(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        }
    }
}

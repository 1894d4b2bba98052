package dev.meander.check.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can befall the folder of a stopped server. */
public final class Folders {
    private Folders() {}

    private interface Step {
        void run() throws IOException;
    }

    private static void attempt(Step step) {
        try {
            step.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void delete(Path folder) {
        attempt(() -> MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE));
    }

    static void move(Path from, Path to) {
        attempt(() -> Files.move(from, to));
    }

    static void copy(Path from, Path to) {
        walk(from).forEach(path -> attempt(() -> Files.copy(path, to.resolve(from.relativize(path)))));
    }

    /** Something that not even root can read as the original: a link to itself, or a file for a folder and the reverse. */
    static void putObstacle(Path path, Path original, boolean loop) {
        attempt(() -> {
            if (loop) {
                Files.createSymbolicLink(path, path.getFileName());
            } else if (Files.isDirectory(original)) {
                Files.createFile(path);
            } else {
                Files.createDirectory(path);
            }
        });
    }

    /** Changes with any name or content in the folder. */
    static String digest(Path folder) {
        Hasher hasher = Hashing.sha256().newHasher();
        walk(folder).forEach(path -> hasher.putString(path.toString(), UTF_8));
        files(folder).forEach(path -> attempt(() -> hasher.putBytes(Files.readAllBytes(path))));
        return hasher.hash().toString();
    }

    /** How many disks the server has set aside. */
    static long setAside(Path folder) {
        return Stream.of(folder.toFile().list())
                .filter(name -> name.startsWith("set-aside-"))
                .count();
    }

    /** Flips one bit of these bytes in each file that has them, and says whether any did. */
    static boolean flipBitIn(byte[] wanted, Path folder) {
        String before = digest(folder);
        for (Path path : files(folder)) {
            attempt(() -> {
                byte[] bytes = Files.readAllBytes(path);
                int at = Bytes.indexOf(bytes, wanted);
                if (at >= 0) {
                    bytes[at] ^= 1;
                    Files.write(path, bytes);
                }
            });
        }
        return !before.equals(digest(folder));
    }

    /** Harms every file of the log, the runs or the manifest in one way, and says how. */
    static String damage(Path folder, RandomGenerator random) {
        String part = List.of("log", "runs", "manifest").get(random.nextInt(3));
        boolean cut = random.nextBoolean();
        for (Path path : files(folder.resolve("data").resolve(part))) {
            attempt(cut ? () -> cut(path, random) : () -> flipBits(path, random));
        }
        return (cut ? "cut files in " : "flipped bits in ") + part;
    }

    private static void cut(Path path, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(random.nextLong(file.length()));
        }
    }

    /** One bit in every 4 KiB, so that the part of a log that is in use is hit. */
    private static void flipBits(Path path, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        for (int at = random.nextInt(Math.min(bytes.length, 4096)); at < bytes.length; at += 4096) {
            bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        Files.write(path, bytes);
    }

    /** Those that are not empty. */
    private static List<Path> files(Path folder) {
        return walk(folder).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .toList();
    }

    private static List<Path> walk(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

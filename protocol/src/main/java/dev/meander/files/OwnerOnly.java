package dev.meander.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Files and folders that only their owner can use: modes 0600 and 0700, which a umask can narrow but not widen. */
public final class OwnerOnly {
    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");
    private static final FileAttribute<?> FOLDER = PosixFilePermissions.asFileAttribute(OWNER);
    private static final FileAttribute<?> FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private OwnerOnly() {}

    /** A file that is there already keeps its mode. */
    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(file, Set.of(options), FILE);
    }

    /** Makes the folder and those above it. One that is there already keeps its mode. */
    public static Path createDirectories(Path dir) throws IOException {
        return Files.createDirectories(dir, FOLDER);
    }

    /**
     * Takes all access from the group and from others, in a folder that a user or an earlier release may have made.
     * Entries that are not ours stay as they are, and then so does the folder, which may be a home folder or /tmp.
     *
     * @param ours tests the name of an entry
     */
    public static void restrict(Path dir, Predicate<String> ours) throws IOException {
        boolean shared = false;
        for (Path entry : entries(dir)) {
            String name = entry.getFileName().toString();
            if (ours.test(name)) {
                restrict(entry, true);
            } else {
                // The root of a file system has that folder.
                shared |= !name.equals("lost+found");
            }
        }
        if (!shared) {
            restrict(dir.toRealPath(), false);
        }
    }

    /** A folder is closed after its contents, so one that is closed needs no visit. */
    private static void restrict(Path path, boolean contents) throws IOException {
        try {
            PosixFileAttributes now = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
            if (now.isSymbolicLink() || OWNER.containsAll(now.permissions())) {
                return;
            }
            if (contents && now.isDirectory()) {
                for (Path entry : entries(path)) {
                    restrict(entry, true);
                }
            }
            Files.setPosixFilePermissions(path, Sets.intersection(now.permissions(), OWNER));
        } catch (NoSuchFileException deletedMeanwhile) {
            // Nothing is left to protect.
        } catch (FileSystemException e) {
            // Only the owner may change a mode, and a mounted volume often belongs to root.
            System.getLogger(OwnerOnly.class.getName())
                    .log(Level.WARNING, "cannot close {0} to other users: {1}", path, e.getReason());
        }
    }

    private static List<Path> entries(Path dir) throws IOException {
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.toList();
        }
    }
}

package dev.meander.transfer;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Writes a file so that a failure or a power cut leaves either the previous one or all of the new one. */
public final class WholeFile {
    private static final SecureRandom RANDOM = new SecureRandom();
    /** So many of a name's code points fit in 255 bytes, with the ending of a partial file. */
    private static final int MAX_STEM = 56;

    /** Writes a file's bytes, and leaves the stream open. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private WholeFile() {}

    /**
     * The file is its owner's alone, unless it replaces one that was shared with a group and nobody else: that one's
     * mode and group are kept. A symbolic link to the file stays a link.
     */
    public static void write(Path file, Content content) throws IOException {
        boolean replaces = Presence.exists(file);
        Path target = replaces ? file.toRealPath() : file.toAbsolutePath();
        int[] stem =
                target.getFileName().toString().codePoints().limit(MAX_STEM).toArray();
        // A pid would not do: in containers that share a volume, every command has the same.
        Path partial = target.resolveSibling(
                new String(stem, 0, stem.length) + "." + Long.toUnsignedString(RANDOM.nextLong()) + ".partial");
        partial.toFile().deleteOnExit();
        try (FileChannel out = OwnerOnly.open(partial, CREATE_NEW, WRITE)) {
            if (replaces) {
                copyAccess(target, partial);
            }
            content.writeTo(Channels.newOutputStream(out));
            out.force(true);
            Files.move(partial, target, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        Durable.entry(target);
    }

    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        Set<PosixFilePermission> mode = new HashSet<>(old.permissions());
        if (!Collections.disjoint(mode, PosixFilePermissions.fromString("------rwx"))) {
            return;
        }
        try {
            Files.getFileAttributeView(to, PosixFileAttributeView.class).setGroup(old.group());
        } catch (FileSystemException notOurGroup) {
            // Another group must not gain what that one had.
            mode.removeAll(PosixFilePermissions.fromString("---rwx---"));
        }
        Files.setPosixFilePermissions(to, mode);
    }
}

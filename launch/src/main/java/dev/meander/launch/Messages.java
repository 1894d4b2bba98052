package dev.meander.launch;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Failures in words, where the JDK's own message is just a file's name. */
public final class Messages {
    private Messages() {}

    public static String of(Throwable failure) {
        return switch (failure) {
            case UncheckedIOException e
            when e.getCause() != null && e.getCause().toString().equals(e.getMessage()) -> of(e.getCause());
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e when e.getReason() == null -> e.getFile() + ": a file is in the way";
            default -> Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
        };
    }
}

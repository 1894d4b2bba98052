package dev.meander.transfer;

/** A file cannot be read any further. The message names the cause and, where there is one, the fix. */
public final class BadFileException extends IllegalArgumentException {
    BadFileException(String message) {
        super(message);
    }
}

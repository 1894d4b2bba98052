package dev.meander.storage;

/**
 * Bytes that were read have failed their checksum, or contradict others that have passed theirs. A file that is missing
 * or cannot be read is not damaged: the cause may pass, and may have struck every server at once.
 */
public final class DamagedDiskException extends RuntimeException {
    public DamagedDiskException(String message) {
        super(message);
    }

    public DamagedDiskException(String message, Throwable cause) {
        super(message, cause);
    }
}

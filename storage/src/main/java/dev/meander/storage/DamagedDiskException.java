package dev.meander.storage;

/** The folder has lost something that it once held safely. Set it aside, and let peers rebuild the node. */
public final class DamagedDiskException extends RuntimeException {
    public DamagedDiskException(String message) {
        super(message);
    }

    public DamagedDiskException(String message, Throwable cause) {
        super(message, cause);
    }
}

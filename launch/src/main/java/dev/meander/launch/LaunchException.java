package dev.meander.launch;

/** A process or a local cluster could not be started or stopped. The message is for the operator. */
public final class LaunchException extends RuntimeException {
    public LaunchException(String message) {
        super(message);
    }
}

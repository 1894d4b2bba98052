package dev.meander.launch;

/** The main class of one process. */
public final class ServerProcess {
    private ServerProcess() {}
}

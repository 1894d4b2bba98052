package dev.meander.launch;

/** The main class of one process. */
public final class GatewayProcess {
    private GatewayProcess() {}
}

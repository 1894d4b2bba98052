package dev.meander.client;

/**
 * For a gateway: the request of one of its callers, on whose behalf writes or a drop are made. The caller may give the request up
 * unseen, and go on through another connection. So the servers refuse what would overwrite a write that began after that could
 * have happened. Times are by the client's {@code Loop}.
 */
public interface RequestSource {
    /** Above 0, and shared by no other connection of any gateway. */
    long connection();

    /** The caller cannot have given the request up before this time. It never falls along a connection. */
    long fenceNanos();

    /** The caller had sent the request by this time. */
    long beganNanos();

    /** Whether to stop trying, since the caller is known to have gone. */
    boolean isAbandoned();
}

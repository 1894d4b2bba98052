package dev.meander.client;

import java.time.Duration;

/**
 * Where a search's time went. The stages add up to {@link #total}. The four in the middle are those of its slowest request.
 *
 * @param server the one that answered that request, or empty if there was none
 * @param clientQueue from the call until its first request to the ground, which may wait for a thread, the map or room at a server
 * @param serverQueue for its turn there, a lease or the disk
 * @param search finding the rows
 * @param network the rest of the round trip, with the time in sockets. A server of 0.6.0 tells nothing, so all its time is here.
 * @param witness until a second replica had confirmed the reply
 * @param otherRequests before and after that request, as for retries, chases and pages
 */
public record SearchStages(
        String server,
        Duration clientQueue,
        Duration serverQueue,
        Duration search,
        Duration network,
        Duration witness,
        Duration otherRequests) {
    public static final SearchStages NONE = new SearchStages(
            "", Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO);

    /** From the call until its last reply was confirmed. */
    public Duration total() {
        return clientQueue
                .plus(serverQueue)
                .plus(search)
                .plus(network)
                .plus(witness)
                .plus(otherRequests);
    }
}

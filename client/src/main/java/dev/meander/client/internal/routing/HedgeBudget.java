package dev.meander.client.internal.routing;

/**
 * Keeps the bytes that hedges waste to a share of those that are used. Only a reply that comes and is not needed is
 * waste, so a frozen server, which sends none, costs nothing. Waste is known only afterwards: the balance may go
 * below zero, and there are no hedges until it is made up. {@link ExtraRequests} bounds their number.
 */
public final class HedgeBudget {
    private static final double SHARE = 0.02;
    /** What a request costs in bytes, with its packets' headers. */
    private static final int REQUEST_BYTES = 256;

    private static final int MOST_BYTES = 1 << 20;

    private double bytes = 256 * REQUEST_BYTES;

    public boolean hasBalance() {
        return bytes > 0;
    }

    public void used(int replyBytes) {
        bytes = Math.min(MOST_BYTES, bytes + SHARE * (REQUEST_BYTES + replyBytes));
    }

    public void wasted(int replyBytes) {
        bytes -= REQUEST_BYTES + replyBytes;
    }
}

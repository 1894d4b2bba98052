package dev.meander.protocol;

import com.google.common.base.CharMatcher;
import dev.meander.wire.Message;

/**
 * Whom a client's call is made for. Either part may be empty.
 *
 * @param grant the name of a gateway's caller, in up to 64 characters of ASCII
 * @param requestId what logs call it
 */
public record Origin(String grant, String requestId) {
    public static final Origin NONE = new Origin("", "");

    public static final int MAX_ID_CHARS = 128;

    /** Of the calls that share one request, so many are named. */
    public static final int MAX_IDS = 100;

    private static final CharMatcher VISIBLE = CharMatcher.inRange('!', '~');

    public static boolean isRequestId(String text) {
        return !text.isEmpty() && text.length() <= MAX_ID_CHARS && VISIBLE.matchesAllOf(text);
    }

    public Message.Builder addTo(Message.Builder request) {
        request.setGrant(grant).clearRequestIds();
        return requestId.isEmpty() ? request : request.addRequestIds(requestId);
    }
}

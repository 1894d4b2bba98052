/**
 * The change feed. A call ({@code Poll}) reads the ground's history in rounds ({@code HistoryRound}), each of which gives
 * all records of an interval of time, from all the ground. In the order of their times, those are in order for each item.
 * So the cursor is a time ({@code FeedCursor}), and nothing else is kept between two calls.
 *
 * <p>A watch ({@code Subscription}) takes the same records, and those of the rows that changes have replaced. {@code Crossings} makes events of
 * them, and {@code Listing} finds what is there at first. All watches of a client that have the same layers share their rounds ({@code SharedReader}).
 */
package dev.meander.client.internal.feed;

/**
 * The change feed. A call ({@code Poll}) reads the ground's history in rounds ({@code HistoryRound}), each of which gives
 * all records of an interval of time, from all the ground. In the order of their times, those are in order for each item.
 * So the cursor is a time ({@code FeedCursor}), and nothing else is kept between two calls.
 */
package dev.meander.client.internal.feed;

/**
 * Puts together the replicas of one server. {@code Replicas} makes the parts in the packages below this one, and gives
 * them their ticks. {@code Inbox} hands each part of a peer's batch to its replica. Nothing here knows what a range
 * holds: it sees homes, ground and the roster only as a {@code RangeState}.
 */
package dev.meander.server.range;

/**
 * Saves the replicas of one server, and finds them again at its start. {@code Persistence} writes the one log that all
 * ranges share, and the checkpoints. {@code SavedState} replays that log over the last checkpoint. {@code Remnants}
 * keeps the rows that removed replicas have left, until their keys are known to be whole elsewhere.
 */
package dev.meander.server.range.store;

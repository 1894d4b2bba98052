/**
 * Carries steps from the homes that this server leads to the leaders of the ground. {@code GroundCaller} finds the
 * range that owns a step's key. A {@code GroundTarget} sends the steps of one range in batches, until each has been
 * taken. A step that the range no longer owns goes back to {@code GroundCaller}, with the newer descriptors that the
 * reply has brought.
 *
 * <p>A {@code GroundLink} carries the calls to one other server, for all its ranges. Only so many bytes may lie unread
 * there, and a slow server gets the steps of all its ranges together ({@code LinkWindow}). A range that holds a
 * crowd does not wait until it is slow: it tells each home how long to rest between calls ({@code LoadEstimator}).
 */
package dev.meander.server.home.link;

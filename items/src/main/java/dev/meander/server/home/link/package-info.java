/**
 * Carries steps from the homes that this server leads to the leaders of the ground. {@code GroundCaller} finds the
 * range that owns a step's key. A {@code GroundTarget} sends the steps of one range in batches, until each has been
 * taken. A step that the range no longer owns goes back to {@code GroundCaller}, with the newer descriptors that the
 * reply has brought.
 *
 * <p>A {@code GroundLink} carries the calls to one other server, for all its ranges. Those of one round share a message ({@code
 * StepBundle}), but each is answered by itself, so a slow range holds up no other. Only so many bytes may lie unread
 * there, and a slow server gets the steps of all its ranges together ({@code LinkWindow}). A range that holds a
 * crowd does not wait until it is slow: it tells each home how long to rest between calls ({@code LoadEstimator}).
 *
 * <p>In a large cluster such calls go by way of a {@code Combiner} on another server ({@code CrowdRoutes}), so that a
 * leader hears from about twenty. Steps may come late or twice anyway, so nothing's safety rests on that server. It names
 * every sender and passes on what they say of disks, and the leader refuses the whole call if it would refuse any sender.
 * A home whose call is refused so, or gets no reply for a second, calls the leader itself until that answers.
 */
package dev.meander.server.home.link;

package dev.meander.placement;

import dev.meander.wire.Order;
import java.util.List;

/**
 * What one round of planning decided.
 *
 * @param settled nothing is running, ordered or waiting, and every server has since had a turn to object
 * @param nearlySettled the same, but for a few ranges in a hundred; a large cluster takes long over its last ones
 * @param memory to be handed to the next round
 */
public record Plan(List<Addressed> orders, boolean settled, boolean nearlySettled, Memory memory) {
    /** An order and the node that leads its range. */
    public record Addressed(long leader, Order order) {}
}

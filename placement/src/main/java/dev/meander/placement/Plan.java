package dev.meander.placement;

import dev.meander.wire.Order;
import java.util.List;

/**
 * What one round of planning decided.
 *
 * @param settled nothing is running, ordered or waiting, and every server has since had a turn to object
 * @param memory to be handed to the next round
 */
public record Plan(List<Addressed> orders, boolean settled, Memory memory) {
    /** An order and the node that leads its range. */
    public record Addressed(long leader, Order order) {}
}

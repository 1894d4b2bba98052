package dev.meander.placement;

import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.List;

/** The orders of one round: at most one for each range. */
final class Orders {
    final List<Plan.Addressed> given = new ArrayList<>();

    void add(Piece piece, Order.Builder order) {
        piece.busy = true;
        given.add(new Plan.Addressed(piece.state.leader(), order.build()));
    }
}

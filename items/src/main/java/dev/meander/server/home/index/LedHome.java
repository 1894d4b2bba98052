package dev.meander.server.home.index;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Counters;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.HomeReads;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.range.core.Replica;
import java.util.function.BooleanSupplier;

/** A home that this server leads. It {@code isCurrent} until it has another leader or span. */
public record LedHome(
        Loop loop,
        Counters counters,
        Replica replica,
        HomeReads reads,
        GroundCaller ground,
        BooleanSupplier isCurrent) {
    HomeState state() {
        return (HomeState) replica.state();
    }
}

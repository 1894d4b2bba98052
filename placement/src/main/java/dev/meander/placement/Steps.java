package dev.meander.placement;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Work that can be put down and taken up again. Costs are estimates in microseconds, not readings of a clock, so the
 * same input is always cut into the same slices.
 */
final class Steps {
    /** Each yields the cost of the step that it took, or a negative number once it has none left. */
    private final Deque<DoubleSupplier> stages = new ArrayDeque<>();

    private final double stageMicros;

    /** @param stageMicros what a stage costs to set up, beside its steps */
    Steps(double stageMicros) {
        this.stageMicros = stageMicros;
    }

    void once(Runnable action) {
        stages.add(() -> {
            action.run();
            return -1;
        });
    }

    <T> void each(Supplier<List<T>> items, double micros, Consumer<T> action) {
        eachCosting(items, item -> {
            action.accept(item);
            return micros;
        });
    }

    /** The list is fetched when the earlier stages are done, and may grow meanwhile. */
    <T> void eachCosting(Supplier<List<T>> items, ToDoubleFunction<T> action) {
        stages.add(new DoubleSupplier() {
            private List<T> list = List.of();
            private int next;

            @Override
            public double getAsDouble() {
                if (next == 0) {
                    list = items.get();
                }
                return next < list.size() ? action.applyAsDouble(list.get(next++)) : -1;
            }
        });
    }

    /** True once everything is done. */
    boolean advance(double budgetMicros) {
        double spent = 0;
        while (spent < budgetMicros && !stages.isEmpty()) {
            double cost = stages.element().getAsDouble();
            if (cost < 0) {
                stages.remove();
                spent += stageMicros;
            } else {
                spent += cost;
            }
        }
        return stages.isEmpty();
    }
}

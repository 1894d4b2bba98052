package dev.meander.server.home.admission;

import dev.meander.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A write that needs these windows. */
record Asking(List<Window> needed, BooleanSupplier waits, Consumer<@Nullable Failure> verdict)
        implements Places.Applicant {
    /** The verdict comes at once if there is room. */
    void ask(Places places, long deadlineNanos) {
        if (places.tryTake(windows())) {
            decided(null);
        } else {
            places.await(this, deadlineNanos);
        }
    }

    @Override
    public List<Window> windows() {
        return new ArrayList<>(needed);
    }

    @Override
    public boolean isWaiting() {
        return waits.getAsBoolean();
    }

    @Override
    public void decided(@Nullable Failure refusal) {
        verdict.accept(refusal);
    }
}

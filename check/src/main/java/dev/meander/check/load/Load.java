package dev.meander.check.load;

import dev.meander.check.history.Place;
import java.util.List;

/** Calls that go on through all faults, until it is closed. */
public interface Load extends AutoCloseable {
    void start(double rate);

    /** Some places where it has items, at which faults aim. */
    List<Place> places();

    @Override
    void close();
}

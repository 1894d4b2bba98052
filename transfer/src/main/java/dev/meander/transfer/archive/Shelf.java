package dev.meander.transfer.archive;

import java.util.function.Predicate;

/** Where one share of an archive lies: a folder, or the simulator's memory. A place in a series is the number of bytes before it. */
public interface Shelf {
    /** As it was last committed. */
    Catalog catalog();

    /** At the end of the series. It counts only once a catalog that has it is committed. */
    void append(String series, long at, Frame frame);

    /** Atomic and durable. It then deletes what the catalog no longer needs. */
    void commit(Catalog catalog);

    /** Likewise, for one that gives up some times. The cause may pass, so the last catalog is kept beside it. */
    default void commitWithLoss(Catalog catalog) {
        commit(catalog);
    }

    /**
     * Gives the frames between two places, until the reader returns false.
     *
     * @throws IllegalArgumentException naming a file that is missing or damaged
     */
    void read(String series, long from, long to, Predicate<Frame> reader);
}

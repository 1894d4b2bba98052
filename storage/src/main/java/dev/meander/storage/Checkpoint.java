package dev.meander.storage;

/**
 * Where a checkpoint stands.
 *
 * @param number counts from 0, the empty one of a new disk
 * @param batches how many batches it retires
 * @param logPosition the sector at which the later ones start
 */
record Checkpoint(long number, long batches, long logPosition) {
    static final Checkpoint EMPTY = new Checkpoint(0, 0, 0);
}

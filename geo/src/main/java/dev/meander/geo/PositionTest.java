package dev.meander.geo;

/** Tells whether a position is in some area. */
public interface PositionTest {
    boolean contains(double lat, double lon);
}

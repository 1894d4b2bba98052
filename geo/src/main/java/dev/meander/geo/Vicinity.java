package dev.meander.geo;

/** An area round a centre, which a search for the nearest items widens and shrinks by its radius. */
public sealed interface Vicinity extends Area permits Circle, ClippedCircle {
    /** Holds all of the area. Distances are from its centre. */
    Circle circle();

    Vicinity withRadius(double meters);
}

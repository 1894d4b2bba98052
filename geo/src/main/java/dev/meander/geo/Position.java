package dev.meander.geo;

/** Degrees. */
public record Position(double lat, double lon) {}

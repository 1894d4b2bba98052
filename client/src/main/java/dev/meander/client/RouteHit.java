package dev.meander.client;

/** An item that a search {@link Search#along along a route} found, with its distance from the route, and how far along that it is. */
public record RouteHit(Item item, double distanceMeters, double alongMeters) {}

package dev.meander.client;

/** An item that a search found, with its distance from the search's centre. */
public record Hit(Item item, double distanceMeters) {}

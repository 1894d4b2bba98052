package dev.meander.client;

/**
 * An index of a layer's items by one field.
 *
 * @param ready false while it is being built
 */
public record FieldIndex(String layer, String field, boolean ready) {}

package dev.meander.client;

/**
 * The items of a search in one web-map tile.
 *
 * @param lat with {@code lon}, a point in the tile that is near the items' mean position
 */
public record GridCell(int x, int y, long count, double lat, double lon) {}

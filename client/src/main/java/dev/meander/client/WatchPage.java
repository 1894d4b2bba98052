package dev.meander.client;

import java.util.List;

/**
 * Some events of a {@link Watch}. A quiet one gives a page without any every few seconds, so that its cursor stays fresh.
 *
 * @param cursor for {@link Watch#after}
 */
public record WatchPage(List<WatchEvent> events, String cursor) {}

package dev.meander.client;

import java.util.List;
import java.util.Optional;

/**
 * A part of a layer.
 *
 * @param next the cursor of the following page, or empty after the last
 */
public record ItemPage(List<Item> items, Optional<String> next) {}

package dev.meander.index;

import dev.meander.geo.Span;

/** One layer of one part: a tree, and the keys of it that a search may use. */
record Source(Layer layer, Span span) {}

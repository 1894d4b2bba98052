/**
 * Serves the ground's history to the change feed. The package {@code range.history} says how it is made. A server keeps
 * nothing for a feed between two requests.
 */
package dev.meander.server.feed;

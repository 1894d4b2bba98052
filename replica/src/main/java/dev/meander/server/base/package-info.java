/**
 * What all parts of a server share: the {@code Services} that each is handed, its clocks, its counters and the cluster
 * version.
 */
package dev.meander.server.base;

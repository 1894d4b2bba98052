/**
 * Reads every change of a cluster, for as long as it runs, as a <em>named reader</em>. The servers keep what such a reader has yet to
 * acknowledge, within a share of their disks. It is built on the change feed, so a gap is always an error.
 *
 * <p>All of it runs on one {@link dev.meander.protocol.Loop}, and so also in the simulator.
 */
package dev.meander.transfer.stream;

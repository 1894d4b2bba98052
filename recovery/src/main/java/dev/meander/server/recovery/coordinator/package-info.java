/**
 * The operator's side of a recovery. It runs on any {@link dev.meander.protocol.Loop}, keeps nothing, and talks to each
 * server directly, so it needs no control range and can be started again at any point.
 */
package dev.meander.server.recovery.coordinator;

/**
 * A server's part in a recovery from a lost majority: it lists its copies, seals and replaces replicas, and lets their
 * rows be compared and mended. The {@code coordinator} package decides what is done.
 */
package dev.meander.server.recovery;

/** Closes a cluster for the restore of a backup. See {@link dev.meander.server.range.state.RestoreFence}. */
package dev.meander.server.restore;

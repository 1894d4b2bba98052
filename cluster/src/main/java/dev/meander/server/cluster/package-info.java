/**
 * Membership, the spreading of the map, and the work of the control range's leader.
 *
 * <h2>Races of joining</h2>
 *
 * <ol>
 *   <li><b>An address leads to another cluster.</b> A client or an empty server first asks several addresses which
 *       cluster they are in ({@code Canvass}). It names that cluster in every later request.
 *   <li><b>All the servers at the join addresses come back with empty disks.</b> They could found a second cluster. So
 *       an empty server founds one only if no cluster answers and none calls it ({@code Bootstrap}).
 *   <li><b>An empty disk takes the name of an old one.</b> A server's id belongs to its disk, so this is a new server.
 *       The old disk counts as <em>replaced</em>. It may hold the last copy of a range, so it is written off only when
 *       no range names it ({@code Roster}, {@code WriteOffs}).
 * </ol>
 */
package dev.meander.server.cluster;

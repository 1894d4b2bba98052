/** Membership, the spreading of the map, and the work of the control range's leader. */
package dev.meander.server.cluster;

/** The servers of a simulated cluster, what is done to them, and what must be true of them afterwards. */
package dev.meander.sim.cluster;

/** Simulated time, processes, network and disks. Knows nothing of items or ranges. */
package dev.meander.sim.world;

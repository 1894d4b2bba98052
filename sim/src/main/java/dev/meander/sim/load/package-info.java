/** The clients, and what they ask for. */
package dev.meander.sim.load;

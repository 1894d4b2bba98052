/** The planner: a pure function from cluster state to orders. */
package dev.meander.placement;

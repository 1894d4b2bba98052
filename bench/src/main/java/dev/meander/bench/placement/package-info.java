/** The planner on a model of a full-size cluster. */
package dev.meander.bench.placement;

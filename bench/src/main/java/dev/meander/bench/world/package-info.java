/** The generated data set, and putting it into a cluster. */
package dev.meander.bench.world;

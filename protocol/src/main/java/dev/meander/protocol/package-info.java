/** Messages, the cluster map, and the clock and network that all logic is handed. */
package dev.meander.protocol;

/** A whole cluster in one thread, from one seed. */
package dev.meander.sim;

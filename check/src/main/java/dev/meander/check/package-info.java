/** Faults against real processes, and a verdict for each promise. */
package dev.meander.check;

/** Holds answers to a record of what was written. */
package dev.meander.bench.check;

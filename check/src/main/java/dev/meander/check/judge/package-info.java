/** Judges a record against the promises. Uses no code of the system that it judges. */
package dev.meander.check.judge;

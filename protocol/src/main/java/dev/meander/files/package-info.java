/** Writing files that outlast a loss of power, and that only their owner can read. */
package dev.meander.files;

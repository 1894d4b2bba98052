/** Scan-ready blocks of items in memory, and the searches over them. */
package dev.meander.index;

/** Reads the rows of a reply, and tells names apart. */
package dev.meander.client.internal.rows;

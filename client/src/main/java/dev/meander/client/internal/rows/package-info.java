/** Reads the packed rows of a reply, and tells names apart. */
package dev.meander.client.internal.rows;

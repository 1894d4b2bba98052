/** Searches, gets, counts and exports. */
package dev.meander.client.internal.read;

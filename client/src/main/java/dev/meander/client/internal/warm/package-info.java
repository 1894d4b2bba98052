/** Gets a new client ready for a load, in the time before that comes. Not part of the client's API. See journal/cold-clients.md. */
package dev.meander.client.internal.warm;

/** Which server to ask, and when to ask another. Not part of the client's API; used only on its loop. */
package dev.meander.client.internal.routing;

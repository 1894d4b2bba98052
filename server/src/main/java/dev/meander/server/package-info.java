/** One server. {@link dev.meander.server.Node} puts its parts together, and hands each message to one of them. */
package dev.meander.server;

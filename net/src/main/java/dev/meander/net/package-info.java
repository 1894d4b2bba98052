/** Real sockets, TLS and the event loop. */
package dev.meander.net;

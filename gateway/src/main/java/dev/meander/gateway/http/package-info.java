/** The HTTP API and the live map's files. */
package dev.meander.gateway.http;

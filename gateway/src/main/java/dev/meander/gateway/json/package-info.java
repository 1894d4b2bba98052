/** Items, writes and status as JSON, for the gateway and the command line. */
package dev.meander.gateway.json;

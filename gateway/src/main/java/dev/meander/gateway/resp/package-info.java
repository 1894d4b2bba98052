/** The Redis GEO commands. */
package dev.meander.gateway.resp;

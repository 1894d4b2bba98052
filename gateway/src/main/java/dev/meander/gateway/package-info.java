/** HTTP, Redis GEO and the live map, over the client. */
package dev.meander.gateway;

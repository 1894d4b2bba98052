/** What the HTTP and Redis sides share. */
package dev.meander.gateway.common;

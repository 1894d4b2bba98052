/**
 * The settings of a server, how it is started, and how it divides its heap.
 */
package dev.meander.server.config;

/** Server and gateway processes, and local clusters of them. */
package dev.meander.launch;

/**
 * What the control range replicates. The work of its leader is in the package {@code cluster}.
 */
package dev.meander.server.control;

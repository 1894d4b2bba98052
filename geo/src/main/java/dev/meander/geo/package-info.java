/** Positions, distance, curve keys and coverings. */
package dev.meander.geo;

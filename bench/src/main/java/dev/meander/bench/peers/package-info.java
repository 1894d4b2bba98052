/** Meander, Redis and PostGIS side by side, on the same cores, data and queries. */
package dev.meander.bench.peers;

/** The floor: what the mix costs when servers only send its bytes and commit its writes. */
package dev.meander.bench.floor;

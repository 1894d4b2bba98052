/** What a run sends, and when. */
package dev.meander.bench.traffic;

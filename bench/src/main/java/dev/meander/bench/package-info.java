/** Workloads with checked answers, and peers to compare with. */
package dev.meander.bench;

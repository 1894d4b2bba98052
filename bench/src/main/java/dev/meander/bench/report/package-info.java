/** Counting, merging and printing figures. */
package dev.meander.bench.report;

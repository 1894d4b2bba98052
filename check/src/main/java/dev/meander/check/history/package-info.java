/** The record of a run: what clients sent and got, and what was done to the cluster. */
package dev.meander.check.history;

/** Consensus as a state machine without I/O. */
package dev.meander.raft;

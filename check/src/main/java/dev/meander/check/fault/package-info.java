/** Faults against the processes, folders and connections of a local cluster. */
package dev.meander.check.fault;

/** The log and the checkpoint store of one server. */
package dev.meander.storage;

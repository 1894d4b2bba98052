/** The meander command. */
package dev.meander.cli;

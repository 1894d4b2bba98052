/** Import and export of files. */
package dev.meander.transfer;

/**
 * Backup and restore. A backup is one or more <em>shares</em>, each written by one process. A share is a <em>manifest</em>
 * and its <em>parts</em>, and a part is a file with one slice of an export. An item's slice follows from its name, which
 * no move changes, so parts can be written at any time and in any order.
 */
package dev.meander.transfer.backup;

/**
 * What a home replicates: for each item a {@code HomeRow} with its cell, version, deadline and receipts, and the
 * changes that the ground has yet to follow. {@code HomeState} applies the log, and so decides each write and gives it
 * its version.
 *
 * <p>Rows lie in small slabs under a hash index ({@code HomeTable}, {@code HomePage}), and a write changes its row in
 * place. A home that does not fit in memory holds single rows ({@code HomeRows}). Its leader then reads a name's row
 * before the write goes ahead, and each replica does before it applies the entry ({@code RowLookup}). Rows that no
 * durable checkpoint has yet stay in memory. Expired items, and the rows of deleted ones, are found by reading through
 * the home ({@code RowSweep}, {@code HomeReads}).
 */
package dev.meander.server.home.state;

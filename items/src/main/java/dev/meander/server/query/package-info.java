/**
 * Answers searches and fetches, on the server's loop and on <em>query threads</em> beside it. A query thread owns some of
 * the clients' read links, from socket to reply, and reads the same rows that the loop writes.
 *
 * <p><b>Locks.</b> A read holds two kinds, both shared, until its rows are copied:
 *
 * <ol>
 *   <li>The server's {@link dev.meander.server.base.SharedLock layout lock}. The loop takes it alone to add or remove a
 *       replica, to change a descriptor, and to load or evict a range whole. So a read sees all of a split or a merge, or none.
 *   <li>The row lock of each range that it reads. The loop takes that alone to apply an entry, and to add or evict pages.
 * </ol>
 *
 * The writers are the loop and, while it waits for them, the threads that help it apply entries. Only one writer at a time waits for a
 * lock. It then holds no other, or holds the layout lock and so has no reader to wait for. Reads therefore take row locks in any order, without deadlock.
 *
 * <p><b>One instant.</b> No range that a read holds can change, so all its rows were there together when it took the last
 * lock. A lease may have ended since it took the first, and an item may then have left the last range for the first unseen.
 * So a read of several ranges checks all their leases again at its end, and starts over if one has gone.
 *
 * <p><b>Plain searches.</b> {@link dev.meander.server.query.PlainSearches} answers a search that needs no notes, hints or waits. It holds the
 * same locks and leases, and fills the link's buffer under them, but writes to the socket only once it has let them go.
 *
 * <p>Everything else goes by message. A read asks the loop to read blocks or to renew a lease, and the loop
 * collects each thread's {@link dev.meander.server.query.ReadLog} at its tick.
 *
 * <h2>Items that move during a search</h2>
 *
 * <ol>
 *   <li><b>An item leaves ground that is not yet read for ground that has been.</b> No reply then has the item. But it
 *       has left a <em>note</em> at its old key, and a reply carries the recent notes that lead out of its spans
 *       ({@code ground.NoteSelection}). A client that ends up with a note and no copy <em>chases</em> the item: it
 *       fetches it where the note points (the client's {@code Chase}).
 *   <li><b>An item moves the other way, or is read between its arrival and its departure.</b> Two replies have it, and
 *       the client keeps one copy of each id (the client's {@code DistinctRows}).
 *   <li><b>The item has moved on when the chase arrives.</b> The server follows the notes through its own ranges
 *       ({@code LocalChase}). It also keeps the rows that fast movers have just left ({@code ground.Departures}). While
 *       those rows are kept, a chase takes at most one round trip more than the area has ranges, and a get takes two.
 * </ol>
 */
package dev.meander.server.query;

/**
 * The settings of a server, how it is started, and how it divides its heap.
 *
 * <h2>The heap</h2>
 *
 * <p>Each limit is a total for the server, however many ranges, peers and callers it has. Fractions are of the heap,
 * and where two figures stand, the smaller holds. {@code Heap} defines most of them. These lie within
 * {@code memory.mb}:
 *
 * <ul>
 *   <li><b>Rows, pieces of shapes, the trees of their layers, the runs' indexes, a home's receipts and counts of layers:</b> What the
 *       others leave. <em>When spent:</em> The unused are evicted. A range that turns out to take twice the room set
 *       aside for it is not loaded until it gets more.
 *   <li><b>Notes of moves and deletes, for {@code notes.retention-ms}:</b> Three quarters of {@code memory.mb}, but at
 *       least 3/8 of the heap. <em>When spent:</em> Moves and deletes are refused as {@code overloaded}, except from
 *       ranges that have few notes.
 *   <li><b>Receipts of request keys:</b> A quarter of {@code memory.mb}. <em>When spent:</em> Writes with new keys are
 *       refused as {@code overloaded}. A server that comes to hold more leaves them on the disk, but for those that its
 *       leaders need, up to 1/4.
 *   <li><b>Applied entries, kept for replicas that lag:</b> A quarter of {@code memory.mb}, but at least 1/16 of the
 *       heap or 16 MiB. <em>When spent:</em> The replicas that lag most get snapshots.
 *   <li><b>Entries that wait to be synced or applied:</b> 1/16 of the heap, 256 MiB. <em>When spent:</em> A follower
 *       drops further entries, and asks for them again once it has room.
 *   <li><b>Entries of quarantined replicas:</b> 1/32, 128 MiB. <em>When spent:</em> Likewise, until their snapshots
 *       come.
 *   <li><b>A leader's entries, until they are complete:</b> 1/16, 256 MiB; of one range's unapplied ones 1/64, 32 MiB.
 *       <em>When spent:</em> Writes are refused as {@code overloaded}, and homes repeat their steps.
 *   <li><b>Changes that homes have logged, until the ground has followed:</b> 1/4. <em>When spent:</em> New writes are
 *       refused as {@code overloaded}.
 * </ul>
 *
 * <p>These lie beside it:
 *
 * <ul>
 *   <li><b>Writes in progress:</b> 1/16, 128 MiB, and {@code writes.max-pending}; twice as much for the whole requests
 *       that they came in. <em>When spent:</em> Further ones are refused as {@code overloaded}.
 *   <li><b>Receipts of the items that have over 2 KiB of them, as when many clients add to the same ones:</b> 1/32, in
 *       memory or not. The last eighth of that is for layers that have little, and a grant's layers count as one.
 *       <em>When spent:</em> A write that would enlarge such a row is refused as {@code overloaded}, until some have
 *       expired.
 *   <li><b>Receipts whose stamps are ahead of the servers' clock, as after a write in doubt and a restore of all
 *       disks:</b> 1 MiB for each home, and a quarter of that for each layer or grant, since the replica was made.
 *       <em>When spent:</em> Such writes are refused as {@code overloaded}.
 *   <li><b>Items that patches take to another range:</b> 1/32, 64 MiB at their homes, with as much again for items of
 *       up to 4 KiB; and the same at their old ground. <em>When spent:</em> The patches wait. One that waits over 4.5 s
 *       ends as {@code outcome_unknown}, and takes effect later.
 *   <li><b>The old rows of shapes whose changes are being spread:</b> 1/64, 32 MiB, and as much again for rows of up to
 *       4 KiB. <em>When spent:</em> Likewise.
 *   <li><b>Changed rows and the feed's records, until a checkpoint holds them:</b> 1/16, 96 MiB. <em>When spent:</em>
 *       Applying waits, and snapshots are refused.
 *   <li><b>Batches that wait for the log's sync:</b> 1/16, 128 MiB. <em>When spent:</em> Leaders refuse writes, and
 *       followers drop entries.
 *   <li><b>Items that have just left their keys, for reads that follow them:</b> 1/32 of {@code memory.mb}, between 4
 *       and 32 MiB. <em>When spent:</em> The oldest go.
 *   <li><b>Connections, unfinished frames and unsent replies:</b> See {@code docs/security.md}. <em>When spent:</em>
 *       Links are closed.
 *   <li><b>Calls passed on for others:</b> 32 MiB. <em>When spent:</em> They are refused.
 *   <li><b>Snapshots:</b> 8 going out with 2 MiB each, and 3 coming in with a piece each. <em>When spent:</em> They
 *       wait.
 *   <li><b>Pages of exports:</b> 16 of 4 MiB. <em>When spent:</em> Further ones are refused as {@code overloaded}.
 *   <li><b>Reads that wait:</b> 20,000 for each thread; of large ones, such as polygons, 1/8 of the heap or 512 MiB.
 *       <em>When spent:</em> They are refused as {@code overloaded}.
 * </ul>
 *
 * <p>A server tells its peers when its notes, receipts or pending changes are near their limits, and their leaders then refuse
 * as its own do ({@code FullnessReports}).
 *
 * <p>The second half of the limits on waiting entries, a leader's entries and patches' items is only for ranges that
 * hold little of them, so a range in trouble leaves room for the others. The control range is never held up by these.
 *
 * <p><b>A start</b> reads the manifest's records and the log behind the checkpoint, and holds each byte once. The
 * records are the unapplied entries and pending changes above, and share their bytes with them. A checkpoint begins
 * early when the log reaches 1/32 of the heap, and nothing more is logged at 1/8 or 1 GiB. So a server starts with the
 * heap that it ran with.
 *
 * <p>These have no total of their own:
 *
 * <ul>
 *   <li><b>Entries that a follower has synced and that are not committed yet:</b> The
 *       limits of their leaders' servers. With servers of different heaps, those may be larger than its own.
 *   <li><b>The rows that one entry or one drop needs:</b> One range, which is let in even if it does not fit.
 *   <li><b>The request or entry that a pending change came in, once its write has been answered as in doubt:</b> What
 *       came in the seconds before its ground was found to be down.
 *   <li><b>The replicas themselves:</b> The data, at some kilobytes each. A layout makes at most 600 on a server.
 * </ul>
 *
 * <p>The runs' indexes take 0.8% of the stored bytes, and 2 bytes for each home row and each row newer than the last
 * sweep. An eighth of {@code memory.mb} is always left for rows, and homes keep up to half of the rows' room.
 */
package dev.meander.server.config;

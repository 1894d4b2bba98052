/**
 * Decides which rows are in memory. While all ranges fit in {@code memory.mb}, {@code Residency} loads them in the
 * background, one at a time. Otherwise a ground range holds some <em>pages</em> of its keys, and its other keys are
 * <em>absent</em>. These cases then arise:
 *
 * <ol>
 *   <li><b>A search meets absent keys, and all ranges fit.</b> The search waits until its range is loaded whole. For
 *       the next 3 s a backlog of reads does not count as overload. The same holds while the ranges of an import are
 *       loaded ({@code Residency}, {@code query.Queries}).
 *   <li><b>A search meets absent keys, and not all ranges fit.</b> The search stops, and chooses the nearest blocks by
 *       the indexes of the runs on the disk. It waits without a thread while they are read, and then runs again. After
 *       four rounds it replies with what it has, and the client asks for the rest ({@code query.ColdPlan},
 *       {@code ground.PageReads}, {@code PartialReads}).
 *   <li><b>A log entry names absent keys.</b> That range applies nothing until their blocks have been read
 *       ({@code GroundState.prepare}).
 *   <li><b>An entry or a lookup needs pieces of shapes that are on the disk alone.</b> It waits while just those are read
 *       ({@code shape.PieceReads}).
 *   <li><b>A range that is not in memory must split.</b> One pass over its stored rows samples them, and another counts
 *       each part ({@code ground.SplitSampler}).
 *   <li><b>Memory is short.</b> One CLOCK hand goes round all pages. It evicts those that are clean and unused, and
 *       cuts up large ones. If a page must go before a checkpoint has its changes, a later read of it waits for that
 *       checkpoint. The hand moves in slices of about a millisecond, and keeps a little room free for the reads that
 *       begin between them ({@code RowBudget}).
 * </ol>
 */
package dev.meander.server.range.memory;

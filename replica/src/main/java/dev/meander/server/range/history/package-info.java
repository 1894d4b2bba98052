/**
 * The ground's history: a record of each change of a row, which the change feed reads.
 *
 * <p><b>Time.</b> A leader puts its causal clock into each entry, and the entry's records take the nanoseconds from
 * there on ({@code RangeHistory}). So all replicas give a record the same time, and at any key times only rise, through
 * splits and merges too. A home begins a step only when the one before is complete, and their messages carry the clock.
 * So an item's records are in the order of its versions, whichever ranges they are in.
 *
 * <p><b>Closed time.</b> A leader <em>closes</em> a time by promising that its range will get no more records up to it
 * ({@code HistoryLeader}). A reader that has all records of its ground up to a closed time needs only that time as its
 * cursor. Closing logs and sends nothing. It is safe by five rules:
 *
 * <ol>
 *   <li>A leader closes only times before its clock, and before that of its first entry which is not complete.
 *   <li>It closes only while it has a read lease, and no time past that lease's end by the causal clock.
 *   <li>It neither closes a time nor logs a change until the first entry of its term is complete. By then each earlier
 *       leader has reported to it, and so passed on its clock, or its lease has been waited out.
 *   <li>A frozen range closes nothing. Its servers report the freeze to the range that absorbs it, with their clocks.
 *   <li>A restart may take a clock back. So a server saves a time ahead of its clock, and starts from there. A leader
 *       closes no time past its own saved one, nor past that of a quorum ({@code ClockCeilings}).
 * </ol>
 *
 * <p><b>What is recorded.</b> No cursor is older than its feed's first call. So a range records a layer only from when
 * a feed first asks for it, until none has for the retention time. Both ends leave a <em>break</em>, which no cursor
 * passes. So do the steps of a recovery.
 *
 * <p><b>Where it is.</b> A server appends the records of all its replicas to one file, with its checkpoints
 * ({@code HistoryLog}). Splits, merges and snapshots copy none of it. Instead a server knows for which keys and
 * times its file is whole, and who had the keys before it did ({@code Coverage}). It fetches the rest afterwards.
 * When the file is full, only the large layers lose their oldest records ({@code Thinning}). Those that a named reader still needs stay longer ({@code Holds}).
 */
package dev.meander.server.range.history;

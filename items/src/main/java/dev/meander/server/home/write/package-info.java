/**
 * What the leader of a home does. {@code WriteService} checks a client's write and hands it to a {@code HomeLeader},
 * which runs one {@code ItemWrite} at a time for each name. That logs the change ({@code HomeLog}), has the item
 * <em>arrive</em> at its new key, has it <em>depart</em> from its old key, and acknowledges. The leader also says where
 * items are ({@code LocateService}) and deletes those that have expired ({@code Expirer}, {@code ExpiryClock}).
 *
 * <p>An import's new items take the same steps, thousands together: see {@code BulkInsert}.
 *
 * <p>Invariant: a departure begins only when its arrival is complete. So at every moment some range shows the item, at
 * every replica that may answer.
 *
 * <p>Invariant: what a write has read before it is logged is still true when it is applied. Only a drop can come between, so
 * the entry names the version that was read, and the home turns the write away if that is no longer the item.
 *
 * <h2>Races of a step</h2>
 *
 * <ol>
 *   <li><b>The ground splits during a move.</b> A step names a key, and a range looks at its own span only when it
 *       applies the step. A step that is logged before the split is applied by the whole range, and the parts inherit
 *       its rows and notes. A step that is logged after it, for a key that has left, gets {@code NOT_HERE} and the new
 *       descriptors ({@code GroundState.step}, {@code StepService}). The home sends it to the new owner
 *       ({@code GroundTarget}). If the split has come between the two keys of a move, the range that owns the new key
 *       answers {@code ARRIVED}, and the home sends the departure by itself.
 *   <li><b>The home splits during a move, or its leader dies.</b> The change is in the home's log, and a split gives it
 *       to the part that owns the name ({@code HomeState.splitOff}). That part's leader repeats every change that is
 *       not logged as done. The client gets {@code IN_DOUBT} or no reply, and retries as in the first story of a retry,
 *       below.
 *   <li><b>A step comes late or twice.</b> At each key the higher version wins, and a note counts as well as a row. So
 *       the step changes nothing.
 *   <li><b>An arrival comes so late that the note which would stop it is forgotten.</b> A range that forgets a note,
 *       after the retention time, raises its <em>floor</em> to that note's version. It refuses arrivals at or below the
 *       floor. If the home still wants such an arrival, it logs the change again under a newer version.
 * </ol>
 *
 * <h2>Races of a retry</h2>
 *
 * <ol>
 *   <li><b>A reply is lost, and the client sends the write again.</b> A write has a client id and a <em>stamp</em>,
 *       which is a number from the servers' version clock. The home keeps the outcome under these in the item's row, as
 *       a <em>receipt</em>, and answers the retry from that.
 *   <li><b>A copy of a write comes after its receipt is forgotten.</b> A write's version is above its stamp, except in
 *       story 5. So a home that has forgotten the receipts up to some version refuses all lower stamps, and the copy
 *       cannot apply twice.
 *   <li><b>A client's stamp is far ahead.</b> It would drag the versions along. So a stamp more than 0.4 s ahead of the
 *       servers' clock is refused, and the client stamps that write again ({@code VersionClock}, the client's
 *       {@code Stamps}).
 *   <li><b>A write ends in doubt, and the program writes the same item again.</b> The first write may still be on its
 *       way. The client sends the second under the same id with a higher stamp. A receipt refuses its client's lower
 *       stamps, so the first cannot undo the second.
 *   <li><b>As in story 4, but the servers' clock has gone back in between.</b> The second stamp must be above the
 *       first, so it is now ahead of the clock, and story 3 would refuse it. The write therefore says that it follows
 *       one in doubt, and the home takes it. Its version comes from the clock and not from the stamp, and its receipt
 *       lasts until the clock has passed the stamp. The write also says when it was stamped, so that a home which has
 *       lost the receipt still refuses a late copy.
 *   <li><b>A recovery loses a receipt.</b> A write also names the recovery epoch of its home, and a home that has been
 *       revived since then refuses it.
 *   <li><b>A client drops a layer while one of its writes to it is in doubt.</b> That write could bring its item back.
 *       So the client first makes it stale, by a write with a higher stamp whose condition cannot hold (the client's
 *       {@code Outranking}).
 *   <li><b>A gateway's caller gives up, and goes on through another.</b> The first gateway may still send the write, under
 *       a new stamp. So the write also says how long it has waited, and the home refuses it if that would overwrite a later
 *       one ({@code WriteFence}).
 * </ol>
 */
package dev.meander.server.home.write;

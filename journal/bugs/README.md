# Bugs

One entry for each bug: who found it, how it showed, its cause, the fix with the attempts that failed, the cost and the test. Models found and
labelled them all. Those that are still open are among the [known issues](../../docs/known-issues.md).

- [After one flipped bit under load, a server ran out of memory and never started again](a-bad-bit-keeps-a-server-from-starting.md)
- [A dropped layer came back through a run with a bad index](a-bad-index-undoes-a-drop.md)
- [A cursor that was given in a barrier, on merged ground, expired for no reason](a-barrier-and-a-merge-ended-a-cursor.md)
- [A snapshot barrier left patches with fields in doubt](a-barrier-left-patches-in-doubt.md)
- [Writes stayed paused after a barrier's time](a-barrier-outlasts-its-time.md)
- [With more adds than one item takes, none was reported saved any more](a-busy-counter-left-every-add-in-doubt.md)
- [After a pause of the servers, a busy gateway never came back](a-busy-gateway-never-came-back.md)
- [`cancelDrain` returned before the cancel was committed](a-cancel-returned-before-its-commit.md)
- [A cut polygon of half the globe or more was answered with the items outside it](a-cap-of-half-the-globe-was-inverted.md)
- [While a range of entries or pieces takes no writes, puts end in doubt and gets fail (open)](a-change-waits-for-entries-or-pieces.md)
- [A search that chased an item contacted a server outside its covering](a-chase-contacts-a-stranger.md)
- [`archive --check` called pruning damage](a-check-called-pruning-damage.md)
- [A gateway never found the servers that had joined since its last poll](a-client-missed-new-servers.md)
- [A gateway that ran through a restore from snapshots failed for good](a-client-outlived-a-restore-and-failed-for-good.md)
- [A cold answer timed out as it came](a-cold-answer-timed-out-as-it-came.md)
- [With no room for rows, one part of a cold answer outlasts a short timeout](a-cold-part-outlasts-a-short-timeout.md)
- [A write met a conflict that its item had never been in](a-conflict-for-a-deleted-item.md)
- [A write that met a conflict could take two timeouts](a-conflict-took-two-timeouts.md)
- [A recovery stopped because a spare copy was erased while it was read](a-copy-erased-while-it-was-read.md)
- [`recover` took out items that a sound copy had, one entry behind](a-copy-one-entry-behind-lends-nothing.md)
- [A cursor that sleeps through 512 barriers expires](a-cursor-expires-after-512-barriers.md)
- [After a loss of power, `changes --cursor-file` skipped what its log had never got](a-cursor-was-synced-before-its-changes.md)
- [A gateway that was cut off gave its status to a revoked token](a-cut-off-gateway-gives-status-to-a-revoked-token.md)
- [A server that was cut off vouches for a disk that lacks acknowledged writes](a-cut-off-witness-vouches.md)
- [One bad block in a home kept `recover` from naming any of its lost items](a-damaged-home-names-no-lost-item.md)
- [A write whose id began with `-h` did nothing, and exited 0](a-dash-makes-a-write-a-request-for-help.md)
- [TypeScript refused a fence or a route with a `Date` among its properties](a-date-in-a-features-properties.md)
- [A dead server hid a cursor's expiry](a-dead-server-hid-an-expiry.md)
- [A disk whose log had decayed at its end passed for a restored one](a-decayed-log-end-passes-for-a-restore.md)
- [During an upgrade, a write after one in doubt halted the servers of 0.3.0](a-doubt-halts-old-servers.md)
- [A drain ended before its history was copied](a-drain-ended-before-its-history-was-copied.md)
- [A drain took away the quorum](a-drain-took-away-the-quorum.md)
- [A drain stood still while a zone was out](a-drain-waited-for-a-zone.md)
- [A drop of a layer in use said that it had deleted nothing](a-drop-counts-too-few.md)
- [A restore said "complete" after a drop had deleted items that expire](a-drop-emptied-part-of-a-restore.md)
- [A dropped layer stayed closed while its own home kept changing its leader](a-drop-starts-its-erasures-again.md)
- [One broken link left drops half done](a-drop-sticks-on-a-broken-link.md)
- [`recover` let a drop take items that were put after their home's cut](a-drop-takes-later-puts-of-a-damaged-home.md)
- [An upsert that added to a field brought back the number of a dropped item](a-dropped-sum-comes-back.md)
- [A drop's records for the feed counted against no limit](a-drops-records-had-no-limit.md)
- [A failing device passed for a full one](a-failing-device-passed-for-a-full-one.md)
- [A feed goes on past a restore of all disks](a-feed-goes-on-past-restored-disks.md)
- [A feed went on past a restore without a barrier](a-feed-went-past-a-restore-without-a-barrier.md)
- [A feed's first call outlasted a timeout of 234 ms](a-feeds-first-call-outlasted-a-short-timeout.md)
- [A cursor of fences did not pass between HTTP and Java](a-fence-cursor-held-in-one-door-only.md)
- [A fetch of many cold keys pushed its own first key out of memory](a-fetch-pushed-out-its-own-first-key.md)
- [After a gap in its first copy, a standby opened with items that had been dropped](a-first-copy-opened-with-old-rows.md)
- [A forbidden batch was parsed whole](a-forbidden-batch-was-parsed-whole.md)
- [An archive whose disk was full could not prune](a-full-archive-could-not-prune.md)
- [With one full disk, a restart of all three servers leaves the cluster down](a-full-disk-blocks-a-restart.md)
- [Reads failed beside a full follower and a dead server](a-full-follower-blocks-reads.md)
- [One follower's full disk ran the sound servers out of memory](a-full-follower-kills-its-peers.md)
- [A server below its reserve that fell behind the log never caught up](a-full-follower-never-catches-up.md)
- [A full heap in the application cut answers short, or left calls without an end](a-full-heap-cut-answers-short.md)
- [One large value ended the watches of a gateway, also those of other layers](a-full-link-ended-watches.md)
- [A full server logged more than it could retire, and stayed full](a-full-servers-log-takes-its-room.md)
- [A value of 1 MiB left no room for a large filter](a-full-value-left-no-room-for-a-filter.md)
- [A gateway that was short of direct memory put one caller's items into another's answer](a-gateway-mixed-callers-answers.md)
- [A gateway went on trying a write whose caller had hung up](a-gateway-retried-for-callers-that-had-gone.md)
- [A get missed a saved item after a lone server's disk had hung](a-get-missed-an-item-after-a-hung-disk.md)
- [A good cursor was refused as that of another cluster](a-good-cursor-was-of-another-cluster.md)
- [A grant that was held to its limit fired a critical alert](a-grant-over-its-limit-paged-the-operator.md)
- [Through a gateway, one grant of many layers takes all room for request keys (open)](a-grant-takes-all-room-for-keys.md)
- [Building an index during an import of shapes halted every replica of a range](a-guard-read-a-row-that-an-import-had-left-unread.md)
- [A Kafka transform that removes the value was taken to lose it](a-harmless-transform-failed-its-task.md)
- [A home took its own replica's word for a lost majority](a-home-believed-its-own-replica.md)
- [A server whose disk hung counted as healthy, so a rolling restart stopped all writes](a-hung-disk-counts-as-healthy.md)
- [A key that was repeated through the doubt after a recovery was applied again](a-key-outlasted-its-doubt.md)
- [A gateway that was killed ended a part of an answer with a clean close](a-killed-gateway-ends-a-part-cleanly.md)
- [`GEOSEARCH` with a count of 600,000 was refused as over a million](a-large-count-was-refused.md)
- [A mirror was ended by its own late claim](a-late-claim-ended-the-only-mirror.md)
- [A server halted when a home split while a conflict's answer waited](a-late-conflict-outlived-its-homes-split.md)
- [A late drop deleted what had been put after its repeat](a-late-drop-after-the-clock-went-back.md)
- [A late copy of an index's entries stayed after the index was removed](a-late-entry-outlived-its-index.md)
- [A slowly read stream failed as too large beside a stadium](a-late-page-carried-every-note.md)
- [All items expired early when most machines rebooted with clocks ahead, and one returned late](a-late-reboot-expires-all.md)
- [One server with a slow network failed half of all searches](a-late-server-kept-its-leads.md)
- [A write in doubt took effect after a later one, once a recovery had lost the receipt](a-late-write-outlives-its-receipt.md)
- [A search that named its layer crawled over large cold items](a-layers-cold-search-crawled.md)
- [One layout request made tens of thousands of empty ranges, and the cluster stopped serving](a-layout-wrecks-a-small-cluster.md)
- [A lease remembered only its last waiter, and a scan went on after its timeout](a-lease-forgot-its-waiters.md)
- [A range that moved off its leader had no replica to search](a-leaving-leader-left-no-reader.md)
- [A leaving leader offered its lead to one voter for good](a-leaving-leader-offered-its-lead-to-one-voter-for-good.md)
- [A grant's limit on writes cut a Redis command off in the middle](a-limit-cut-a-redis-command.md)
- [A load ended in doubt long after a range had lost its majority](a-load-ended-in-doubt-without-a-majority.md)
- [A load can take twice its timeout](a-load-takes-two-timeouts.md)
- [A replica that was still reading its rows held up the writes of its range](a-loading-replica-held-up-writes.md)
- [A loading server left writes to dead ground in doubt](a-loading-server-left-writes-to-dead-ground-in-doubt.md)
- [One flipped bit made `recover` undo every delete since an old copy](a-loan-undoes-deletes.md)
- [A paused machine made new items expire at once, if the other servers were down during its pause](a-lone-paused-survivor-expires-early.md)
- [A watch with many first items held up the others](a-long-listing-held-up-other-watches.md)
- [A loss of power took the history's folder](a-loss-of-power-took-the-historys-folder.md)
- [A disk that had long been replaced was missed after a loss of power](a-lost-disk-was-missed-after-an-outage.md)
- [While a home of the source was down, revoked grants worked on the standby](a-lost-home-stopped-revocations-on-a-standby.md)
- [A quiet range never repeated a lost confirmation round](a-lost-round-is-never-repeated.md)
- [A change of an index or a policy was made, and reported as refused](a-made-change-reported-as-refused.md)
- [After a merge amid a drop, `recover` brought dropped items back](a-merge-passes-for-an-erasure.md)
- [A mirror lifted protections of a promoted cluster](a-mirror-lifted-protections.md)
- [A mirror's last drop deleted writes of the promoted cluster](a-mirrors-late-drop-deleted-new-writes.md)
- [A voter that missed a split waited for the neighbour](a-missed-split-waits-for-the-neighbour.md)
- [An item that moved into a bad block was lost, beside a copy of it](a-mover-into-a-bad-block-is-lost.md)
- [A nearest search of 10 MB was refused as too large, if its items lay in a pile](a-nearest-search-of-a-pile-was-too-large.md)
- [A new cluster refused writes for want of its quorum](a-new-cluster-lacks-its-quorum.md)
- [A new control leader ended a drain early](a-new-control-leader-ended-a-drain-early.md)
- [A new Kafka task loses deletes when it crashes](a-new-kafka-task-loses-deletes.md)
- [`battery>30` matched the text "unknown"](a-number-is-below-every-word.md)
- [A bulk insert could be logged in an entry that no frame holds](a-padded-insert.md)
- [A patch that `recover` had left out was answered as saved](a-patch-that-is-left-out-is-called-saved.md)
- [A machine that was paused during an outage gave items early deadlines](a-pause-in-an-outage-expires-early.md)
- [A pause of the control range's leader made old items late in a recovery](a-paused-control-leader-made-items-late.md)
- [A piece was read back as its twin](a-piece-was-read-back-as-its-twin.md)
- [A predicate on a cast hid that Kafka's records lost their values](a-predicate-hid-lost-kafka-values.md)
- [A put that timed out saved another item's value](a-put-in-doubt-saved-a-reused-array.md)
- [With npm's `eventsource`, a quiet watch could not resume](a-quiet-watch-lost-its-cursor.md)
- [A range remembered every layer that ever had a shape, until it could not be copied](a-range-remembered-every-layer-of-shapes.md)
- [The map gave every caller the position of a busy item](a-range-splits-at-its-busiest-item.md)
- [One failed `stat` made an archive delete a sound base](a-read-error-erased-an-archives-base.md)
- [A read token made `status` report a problem, and so blocked rolling restarts](a-read-token-blocked-rolling-restarts.md)
- [A read token stopped every server](a-read-token-stopped-every-server.md)
- [A token that may only read one layer can end other layers' cursors](a-reader-ends-others-cursors.md)
- [An item expired early after a pause and the loss of its home](a-rebuilt-home-expires-early.md)
- [A recorder that cannot log stops all writes beside a dead zone](a-recorder-that-cannot-log-stops-writes.md)
- [A recorder was an old copy too](a-recorder-was-an-old-copy-too.md)
- [A mirror deleted from the standby what a recovery of the source had lost](a-recovered-source-emptied-its-standby.md)
- [A recovery began the cluster's time anew](a-recovery-began-the-time-anew.md)
- [A recovery lifted protections without a word](a-recovery-lifted-protections.md)
- [A recovered standby took writes, which its mirror then deleted](a-recovery-lost-the-fence-of-a-restore.md)
- [A refused write named its home, which was sound](a-refusal-named-a-sound-home.md)
- [A refused restore blocked backups, and later loaded into a cluster in use](a-refused-restore-stayed-open.md)
- [A refused write took effect](a-refused-write-took-effect.md)
- [A remnant was erased before `recover` had searched it](a-remnant-goes-before-recover-reads-it.md)
- [`meander patch` with two `--add` of one field applied only the last](a-repeated-add-was-lost.md)
- [A change of leader left an import's batch in doubt](a-repeated-insert-stayed-in-doubt.md)
- [A load ended in doubt though its home answered](a-repeated-insert-stays-in-doubt.md)
- [A follower's refusal passed for its leader's](a-reply-lost-the-hint-of-a-refusal.md)
- [A restart while half of the clocks had leapt made all items expire early](a-restart-amid-a-leap-expires-all.md)
- [A partner's restart ended its pair without proof](a-restart-ended-a-pair.md)
- [A full server that was restarted never thinned out its kept rows](a-restarted-full-server-never-thins.md)
- [Before the standby's `upgrade`, a mirror that was started again copied a recovery's loss](a-restarted-mirror-copied-a-recoverys-loss.md)
- [A server that had just restarted ended writes in doubt](a-restarted-server-judged-stamps.md)
- [A restore said "complete" after a recovery had lost items that expire](a-restore-trusts-parts-from-before-a-recovery.md)
- [A restore that had lost its record was called complete](a-restore-without-its-ledger-was-called-complete.md)
- [Around the restore of one layer, searches missed acknowledged writes](a-restored-layer-took-writes-while-it-was-hidden.md)
- [A restored zone confirmed itself](a-restored-zone-confirmed-itself.md)
- [A restore from an archive kept a sixteenth of all positions in its heap](a-restores-sample-grew-with-the-archive.md)
- [A resumed watch sent nothing while it caught up](a-resumed-watch-was-silent.md)
- [`recover` let a finished drop take items that it had spared](a-revived-drop-takes-what-it-spared.md)
- [After a recovery, fast clocks expired items early](a-revived-home-follows-fast-clocks.md)
- [A revoked token outlived a restart without the control range](a-revoked-token-outlived-a-restart.md)
- [A second drain released the only copy of the history](a-second-drain-released-the-history.md)
- [A search was given the witnesses of another](a-search-asked-a-former-owner.md)
- [A write that a query had shown vanished with an old copy of a disk](a-seen-write-vanishes.md)
- [A server claimed history that it never had](a-server-claimed-history-that-it-never-had.md)
- [With more shares than parts, the last said that a complete restore was not](a-share-without-parts-says-incomplete.md)
- [After `recover`, some items took no write any more](a-short-hold-strands-pending-writes.md)
- [A leader that could not pass its gate never handed over](a-shut-gate-waited-for-a-silent-reader.md)
- [A silent node broke the link of another at its address](a-silent-node-broke-its-successors-link.md)
- [A wall clock that was behind hid a dead mirror](a-slow-clock-hid-a-dead-mirror.md)
- [A rebuild of over 30 s failed `recover`](a-slow-rebuild-fails-recover.md)
- [A slow `recover` deleted a layer that had been reloaded after its drop](a-slow-recovery-drops-a-reload.md)
- [A split of overlapping shapes ran servers out of memory, at every start](a-split-copied-every-piece-at-once.md)
- [The split of a range with very many notes ran its server out of memory](a-split-copies-all-notes.md)
- [A home's split failed a load at once, if its timeout was short](a-split-fails-a-short-load.md)
- [A split left a removed part's record of history](a-split-left-a-removed-parts-tenure.md)
- [With slow checkpoints, a split takes its new ranges out of service for seconds](a-split-on-slow-disks-fails-searches.md)
- [With a long lease, a server's death failed a few percent of writes](a-split-renews-a-dead-lease.md)
- [A spreadsheet's `TRUE` became a text](a-spreadsheets-true-became-a-text.md)
- [A stale copy of the log's tail is spliced into another group](a-stale-copy-of-the-logs-tail.md)
- [A stale or damaged start-up cache ran the wrong code, or none](a-stale-or-damaged-cache-was-used.md)
- [A client took a restarted server's old map, and searched at a former owner](a-stale-source-sets-the-map-back.md)
- [A full server that had stalled stopped all keyed writes](a-stalled-full-server-stopped-keyed-writes.md)
- [A grant that the standby's wrong clock had ended stayed ended](a-standby-kept-a-grant-ended.md)
- [After a gap, a standby kept deleted items for good](a-standby-kept-deleted-items-after-a-gap.md)
- [On a standby, a drop showed a version ten years ahead](a-standbys-drop-showed-its-own-version.md)
- [The standby of a standby claimed writes that it lacked](a-standbys-standby-claimed-lost-writes.md)
- [A watch that was stopped in its listing left ghosts](a-stopped-watch-left-ghosts.md)
- [A gateway that stopped ended a part of an answer with a clean close](a-stopping-gateway-ends-a-part-cleanly.md)
- [A stream skipped a page on which its reader had timed out](a-stream-skipped-a-late-page.md)
- [A test blamed a restart for what moves had done](a-test-blamed-a-restart-for-moves.md)
- [A torn append spoilt earlier history](a-torn-append-spoilt-earlier-history.md)
- [A torn log made a returning server wait for `vouch`](a-torn-log-erased-partings.md)
- [An id whose UUID began within its block's prefix could not be stored](a-uuid-in-a-prefix.md)
- [A running replica could not answer for a moment after its leader stopped](a-voter-outwaits-a-lease.md)
- [A command that was waiting reached another copy of its local cluster](a-waiting-command-reaches-a-copy.md)
- [A waiting feed counted the records that it had dropped](a-waiting-feed-counted-what-it-had-dropped.md)
- [A waiting recorder stopped the queries of other ranges](a-waiting-recorder-stopped-queries.md)
- [A watch never became ready](a-watch-never-became-ready.md)
- [A watch of no ground ends all others](a-watch-of-no-ground-ends-all-others.md)
- [A wave of reports deposed a slow control leader](a-wave-of-reports-deposed-the-control-leader.md)
- [A nearest search gave more items than its limit](a-whole-reply-skipped-the-limit.md)
- [A woken Kafka worker put old changes after new ones](a-woken-kafka-worker-repeats-old-changes.md)
- [After a recovery, a write of a mirror or of one layer closed the whole cluster](a-write-began-a-whole-restore.md)
- [A put in doubt outlived its client's drop by landing in the middle of it](a-write-in-doubt-lands-inside-a-drop.md)
- [A write in doubt came after the same client's drop](a-write-in-doubt-outlives-a-drop.md)
- [A clock that was far behind erased an archive](a-wrong-clock-erased-an-archive.md)
- [The restart of a zone failed the searches that were running](a-zones-restart-failed-streams.md)
- [An archive overwrote its grants as soon as a recovery had lost them](an-archive-overwrote-the-grants-that-a-recovery-lost.md)
- [An archive restored half of a drop](an-archive-restored-half-a-drop.md)
- [After most machines had rebooted, a restore took the outage off every time to live](an-archive-took-an-outage-off-every-time-to-live.md)
- [An archive that lacked its `changes` deleted all its bases](an-archive-without-changes-deleted-its-bases.md)
- [An archive without its definitions passed `--check`](an-archive-without-definitions-passed-its-check.md)
- [The feed of an area missed a drop](an-areas-feed-missed-a-drop.md)
- [`policy --protected ""` lifted the protection](an-empty-argument-lifted-a-protection.md)
- [Servers that started before their volumes were mounted ended cursors for good](an-empty-disk-answered-for-another.md)
- [A search's error did not say that a server waits for `vouch`](an-error-lacked-the-remedy.md)
- [An asynchronous put saved what its array held later](an-asynchronous-put-shared-its-array.md)
- [A server that was just emptied still counts after a loss of power](an-emptied-server-still-counts.md)
- [A remnant counted as a copy of keys that it lacked](an-empty-remnant-counts-as-a-copy.md)
- [A doubt that had ended came back with the next start](an-ended-doubt-came-back.md)
- [An export of small items ran out of a heap of 64 MB](an-export-outgrows-a-small-heap.md)
- [An export that spanned a restore of disks ended well, with items missing and twice](an-export-spanned-a-restore.md)
- [A client that was cut off inside an event resumed after it](an-id-came-before-its-event.md)
- [An import ran a slow server out of memory](an-import-exhausts-a-slow-server.md)
- [An import under many watches silenced all others](an-import-silenced-all-watches.md)
- [After an interrupted run, `recover` held every home](an-interrupted-recovery-holds-every-home.md)
- [The unsure file of an interrupted run kept rows of items that were put back](an-interrupted-runs-file-kept-old-rows.md)
- [An isolated leader kept its range](an-isolated-leader-kept-its-range.md)
- [An item was both set back and in the file of unsure items](an-item-is-set-back-and-unsure.md)
- [An old build failed on an upgraded folder with a parser's error](an-old-build-called-a-folder-corrupt.md)
- [After `upgrade`, the old command line could neither take snapshots nor vouch](an-old-command-line-could-not-snapshot.md)
- [An old cursor never expired](an-old-cursor-never-expired.md)
- [An export by 0.6.0 had shapes as points](an-old-export-had-shapes-as-points.md)
- [A recovery took a piece of a shape for its item](a-piece-passed-for-its-item.md)
- [Servers obeyed the `recover` of 0.5.0 until the upgrade](an-old-recover-runs-before-the-upgrade.md)
- [An older copy lent for a bad block, though a newer one was at hand](an-older-copy-lent-for-a-bad-block.md)
- [An outage of 12 s ended a browser's watch for good](an-outage-ended-a-browsers-watch.md)
- [One range without a majority left every write of a load in doubt](an-outage-leaves-loads-in-doubt.md)
- [An outage while the archive is away lengthens restored times to live](an-outage-lengthens-restored-times-to-live.md)
- [An outage of ground used up the keys of its pending writes](an-outage-of-ground-used-up-request-keys.md)
- [A recovery that woke after another had finished took all indexes out of service](an-overtaken-recovery-ended-lookups.md)
- [A report that was no longer renewed seemed outlived](an-unrenewed-report-seemed-outlived.md)
- [Another restore opened a layer that was half restored](another-restore-opened-a-half-restored-layer.md)
- [A hole in a polygon of ArcGIS was filled at the antimeridian](arcgis-hole-filled-at-antimeridian.md)
- [Polygons in ArcGIS's JSON were refused for having no id](arcgis-polygons-refused.md)
- [A backup did not wait out an outage that was under way when it started](backup-gives-up-at-once.md)
- [A bad first row was taken for a header](bad-first-row-taken-for-header.md)
- [Servers saved an outline that was no polygon, and it stopped exports](bad-outline-stopped-exports.md)
- [Batches for slow ground ended in doubt, and were not refused](batches-for-slow-ground-ended-in-doubt.md)
- [A broken link refused writes if the range had been slow just before](broken-link-refuses-after-slow-spell.md)
- [One client's bulk update makes another's gets fail (open)](bulk-writes-fail-others-gets.md)
- [A gateway reset the callers that waited in its line](callers-in-line-were-reset.md)
- [A geometry that held no ground made a row with coordinates bad](cell-without-ground-spoiled-its-row.md)
- [A table's cells changed their type without a word](cells-changed-type-without-a-word.md)
- [With credentials, one wrong wall clock kept a cluster down](certificates-need-right-clock.md)
- [Changing fences lost enters](changing-fences-lost-enters.md)
- [One slow reader stalled other clients' writes](chase-stalls-writes.md)
- [A new client took another cluster for its own](client-adopts-stray.md)
- [One call of `drop` in Python or TypeScript dropped the layer twice](client-drop-runs-twice.md)
- [The Python and TypeScript feeds skipped changes, after an empty cursor and before their first `next`](client-feed-starts-late.md)
- [The Python and TypeScript clients sent other data than they were given](clients-change-their-arguments.md)
- [The Python and TypeScript clients failed on an idle cluster](clients-time-out-when-idle.md)
- [Items were deleted early when most wall clocks leapt ahead](clocks-that-leap-delete-early.md)
- [Disks restored from copies 20 ms apart passed as healthy, and an item stayed at two places](close-copies-pass-as-healthy.md)
- [Watches that had been closed kept their turns, until no new one began](closed-watches-kept-their-turns.md)
- [Beyond memory, a page read everything before its cursor](cold-page-reads-all-before-it.md)
- [Cold ranges were searched one by one](cold-ranges-are-searched-one-by-one.md)
- [A search of ground on the disk gave the positions of other layers' items](cold-searches-show-other-keys.md)
- [Columns named x and y won over GeoParquet's geometry](columns-beat-parquet-geometry.md)
- [`--cluster DIR` ran on whichever cluster had its ports](command-runs-on-other-local-cluster.md)
- [Servers on copies of a cluster's folders had the originals' sound disks given up](copied-folders-condemn-their-originals.md)
- [Copied history pushed out the newest changes](copied-history-evicted-the-newest.md)
- [Commands for a copy of a local cluster's folder acted on the original](copied-local-cluster-acts-on-original.md)
- [Copies of a cluster's folders pass for its servers after a move](copies-pass-for-a-move.md)
- [Credentials were empty after a loss of power](credentials-not-synced.md)
- [Moves in both directions deadlocked, and a dead range had a sound one's writes refused](crossing-moves-deadlocked.md)
- [The `crs` of a collection inside a wrapper was ignored](crs-in-a-wrapper-ignored.md)
- [A `crs` inside a geometry was ignored](crs-in-geometry-ignored.md)
- [Ctrl-C made the commands repeat events](ctrl-c-repeated-events.md)
- [A server that was cut from the control range's leader alone counted as down](cut-from-control-counts-as-down.md)
- [Servers that were only cut off went on serving after `recover` had given them up](cut-off-servers-go-on-after-recover.md)
- [A client and a server of different releases built different shapes from one polygon](cut-polygon-differs-between-releases.md)
- [Shapes that were cut at the antimeridian were refused](cut-polygon-refused.md)
- [A damaged page of Parquet can exhaust an import's heap](damaged-parquet-page-exhausts-the-heap.md)
- [Dead servers that held nothing stopped all expiry](dead-servers-stop-expiry.md)
- [Deleting a restore's progress item leaves all writes refused, with no sign of a restore](deleted-progress-keeps-writes-out.md)
- [A mirror deleted from the standby what the source had lost when its disks were put back](disks-that-were-put-back-emptied-a-standby.md)
- [A write in doubt left later writes in doubt, long after they should have been refused](doubt-spreads-to-later-writes.md)
- [A drained server took data again](drained-server-takes-data-again.md)
- [A drop in doubt stayed partial for good](drop-in-doubt-stays-partial.md)
- [Frequent drops made other layers' moves time out](drops-starve-other-layers-moves.md)
- [A search of a spiky area among moving items never ended, and made others' writes fail](each-page-asked-the-area-of-every-note.md)
- [Seeds that came back empty founded a second cluster](empty-seeds-found-second-cluster.md)
- [Errors passed a file's escape sequences to the terminal](errors-print-escapes.md)
- [Python's requests garbled a watch's names, and cut its events in two](events-garbled-in-python.md)
- [An import with repeated ids halted servers that were short of memory](evicted-under-a-job.md)
- [On a promoted cluster, `expire` left overdue items and reported success](expire-skipped-a-promoted-clusters-items.md)
- [`expire` skips a second outage](expire-skips-a-second-outage.md)
- [On slow disks expiry fell ever further behind](expiry-starves-on-slow-disks.md)
- [`explain` left out a server that the search had been sent to](explain-omits-a-warming-server.md)
- [`explain` left out the server through which a search was sent](explain-omits-the-relay.md)
- [`explain` left out the witness of a search](explain-omits-the-witness.md)
- [`export /dev/stdout >> file` replaced the file](export-to-dev-stdout-replaces-file.md)
- [A batch whose writes all failed counted as `ok`](failed-batches-count-ok.md)
- [After a change of the control range's leader, `status` advised `recover`](false-no-majority.md)
- [A grant could keep receipts for ever, and so stop servers](far-stamps-keep-receipts.md)
- [`--field-column` missed a padded header](field-column-not-found.md)
- [`--field` dropped a telephone number's plus](field-option-changed-phone-numbers.md)
- [Fields that were exported as columns came back changed](fields-as-columns-came-back-changed.md)
- [The first burst of an overload waits long, or ends in doubt](first-burst-outlasts-its-writes.md)
- [Shapes that were drawn for a flat map gave the wrong items](flat-map-shapes-were-misread.md)
- [A flood of calls to frozen servers ended seconds past its timeout](floods-end-past-their-timeout.md)
- [A put to sound ground is refused with a later put of its item](folded-put-shares-a-refusal.md)
- [A put that was folded with older ones timed out with the oldest](folded-put-timed-out-early.md)
- [Commands that follow changes exited in an outage near their start](followers-exited-in-an-early-outage.md)
- [Forked Python workers got each other's answers](forked-clients-swap-answers.md)
- [A NUL got a formula past the export's guard](formula-behind-nul.md)
- [A founder heard only one address of a name](founder-hears-one-address.md)
- [While disks were full, gets failed for each item that had a write under way as they filled](full-disks-fail-gets.md)
- [On full disks no feed can begin with a snapshot (open)](full-disks-stop-snapshots.md)
- [Gateways failed `/readyz` while they served, if the control range was silent](gateways-were-not-ready-beside-a-silent-control-range.md)
- [Zones of GBFS lost their side, their vehicles and their end](gbfs-zones-changed-meaning.md)
- [An import kept part of a geometry, or none of it](geometry-read-in-part.md)
- [`get` never caught an item that was patched faster than a round trip](get-never-catches-mover.md)
- [A gateway went on polling the feed for callers that had hung up](gone-callers-kept-polling.md)
- [A converted GPX track was refused as a route](gpx-track-refused-as-route.md)
- [A cluster that had grown from one server was healthy with one replica](grown-cluster-healthy-with-one-replica.md)
- [A gzip file ended silently at a damaged member](gzip-ends-at-damaged-member.md)
- [After half a promotion, `status` called a cluster healthy that took no writes](half-a-promotion-passed-for-healthy.md)
- [`status --wait` passed before a new disk had the history](healthy-before-the-history-was-copied.md)
- [The holders changed, and changed back](holders-changed-and-changed-back.md)
- [A leader whose checkpoints hung refused writes, beside two sound replicas](hung-checkpoints-refuse-writes.md)
- [A server whose reads hung still counted for a majority](hung-reads-count-for-a-majority.md)
- [A leader whose disk stopped answering reads kept its ranges, and their writes failed for good](hung-reads-stall-writes.md)
- [64 idle connections locked a server's probes out](idle-connections-locked-probes-out.md)
- [An idle server whose reads hung stayed ready and healthy](idle-server-hides-hung-reads.md)
- [A dash in a heading hid its sign](import-dash-hides-sign.md)
- [An import dropped cells and lists, and took west for east](import-drops-cells.md)
- [An import dropped the only item of an only group](import-drops-group-of-one.md)
- [A path that no row had saved empty values, and items that never expired](import-ignores-a-missing-path.md)
- [An import ignored a column that said west](import-ignores-side-columns.md)
- [A second JSON list without ids or numbers was left out in silence](import-leaves-out-a-second-list.md)
- [A table with spaces between its cells was refused for having no id](import-misnames-a-space-separator.md)
- [An import misreported groups of items](import-misreports-groups.md)
- [A stopped import said that rows were saved which were not](import-names-wrong-line.md)
- [A height, and columns past the thirtieth, were left out without a note](import-omits-without-a-note.md)
- [`1.200` was 1.2 or 1200, by the order of the rows](import-reads-thousands-by-row-order.md)
- [`import` refused a TSV file that `export` had written](import-refused-an-exported-tsv.md)
- [`--rest-as-value` made texts of JSON numbers, booleans, nulls and objects](import-retypes-json-members.md)
- [An import left out the items in a list of lists](import-skips-list-of-lists.md)
- [An export's row was refused as a row of totals](import-takes-an-item-for-totals.md)
- [An import took a list of columns for an item, and hid what it left out](import-takes-column-list-for-item.md)
- [Most spellings of a westward heading were imported as east](import-takes-west-for-east.md)
- [Bulk inserts lost their order with the same client's calls in doubt](inserts-and-doubts.md)
- [An interrupted `recover` never named the items that it gave up](interrupted-recover-hides-losses.md)
- [After a restart of all servers, a client could not write an item whose last write was in doubt](item-in-doubt-blocked-after-restart.md)
- [Java's HTTP client lost a watch's `error` event](java-lost-a-streams-last-event.md)
- [A server that joined through a name could ask itself for ever](join-name-leads-to-itself.md)
- [Two joined tables were saved with their coordinates swapped](joined-tables-swap-coordinates.md)
- [Two joined tables could swap the columns that hold no position](joined-tables-swap-other-columns.md)
- [With more slices than tasks, the connector ran and did nothing](kafka-connector-runs-no-task.md)
- [One slice's drop came after another's later puts](kafka-drop-follows-refill.md)
- [Without a snapshot, an early crash of the worker skipped changes](kafka-early-crash-skips-changes.md)
- [With a filtering transform, exactly-once repeated changes](kafka-filter-repeats-changes.md)
- [Usual settings of Connect kept the first heartbeat, and so all changes, from being sent](kafka-heartbeat-blocks-start.md)
- [With the manual's settings, a large shape stopped the Kafka connector](kafka-large-shape-stops-feed.md)
- [A large value stopped the Kafka source, or was left out](kafka-large-value-left-out.md)
- [A task waited for ever once a new cluster had the same addresses](kafka-silent-after-new-cluster.md)
- [The Kafka source was RUNNING and silent without its topic](kafka-silent-without-a-topic.md)
- [`StringConverter` sent an array's address for the value](kafka-string-converter-loses-value.md)
- [A burst of moves filled the disks with kept rows, and the room did not come back](kept-rows-fill-the-disks.md)
- [An add counted twice under one `Idempotency-Key`](key-header-adds-twice.md)
- [Request keys ran a smaller server out of memory, and it could not start again](keys-ended-a-smaller-server.md)
- [A founder that was killed in its first start never founded](killed-founder-never-founds.md)
- [The Kubernetes manifest may put two of three servers in one zone](kubernetes-may-crowd-a-zone.md)
- [A burst of nearest searches over large values killed a gateway](large-nearest-answers-killed-a-gateway.md)
- [Large pages of changes killed the gateway](large-pages-of-changes-killed-the-gateway.md)
- [Reads that waited were limited in number, but not in size](large-reads-that-wait-had-no-limit.md)
- [Large requests exhausted or held up a gateway](large-requests-at-the-gateway.md)
- [A search over large values filled the client's heap before `maxAnswerBytes` stopped it](large-values-overfill-a-clients-heap.md)
- [Under ZGC, large replies filled a small heap before `maxAnswerBytes` stopped them](large-values-overfill-a-small-zgc-heap.md)
- [Clocks that were set back could make items an hour late, not five minutes](late-expiry-after-short-leaders.md)
- [A gateway that woke from a pause removed a newer index, and lifted a newer protection](late-request-removes-index.md)
- [A write in doubt overwrote a later, saved write of the same client](late-write-undoes-a-later-one.md)
- [Three limits of shapes and request keys (open)](limits-of-shapes-and-keys-beyond-memory.md)
- [A grant's limits on reads cut its calls off, and refuse its feeds and watches (open)](limits-on-reads-cut-calls.md)
- [One flipped bit made every `recover` run a server out of memory](loans-exhaust-the-heap.md)
- [A server that died long ago keeps a cluster down after a loss of power](long-dead-servers-count-as-peers.md)
- [Decimals as SQL and Python print them were refused](long-decimals-were-refused.md)
- [An edge of nearly half the globe took in items beyond its end](long-edge-overshoots.md)
- [A batch with a long filter broke the client's links](long-filters-broke-a-clients-links.md)
- [With a long lease, one server's death left writes in doubt](long-lease-outlasts-receipts.md)
- [A few long Redis commands killed a gateway](long-redis-commands-killed-a-gateway.md)
- [A nearly full follower stopped merging its runs, and halted for lack of file descriptors](low-space-piles-up-runs.md)
- [After over 16,384 writes in doubt and a restore from old disks, a client saves nothing](many-doubts-block-all-writes.md)
- [Many small layers ran a server out of memory](many-layers-exhaust-the-heap.md)
- [Ground that failed every call was amber, and "choosing a leader"](map-amber-without-majority.md)
- [When many items fell due at once, expiry crawled and clients were refused](mass-expiry-crawls.md)
- [`recover` could take a new item for one that was deleted](mending-raises-a-homes-mark.md)
- [Under a locale that is not installed, two ids became one](missing-locale-merges-ids.md)
- [One batch of moving patches ran all servers out of memory, and again after each restart](moving-patches-exhaust-the-heap.md)
- [Moves multiplied the history's record of a drop](moves-multiplied-the-record-of-a-drop.md)
- [Some names of WGS 84 were refused, and some projections passed](names-of-systems-misjudged.md)
- [The vertices of GeoParquet's native polygons were taken for items](native-polygons-read-as-items.md)
- [An import held a list inside another list's element in memory](nested-lists-are-held-whole.md)
- [A `NaN` inside an object was saved as the text "NaN"](nested-nan-saved-as-text.md)
- [New folders were not synced into their parents](new-folders-not-synced.md)
- [A range whose leader kept changing forgot no notes or receipts](new-leaders-forgot-no-notes.md)
- [Behind nginx with its defaults, a put or a drop was made twice](nginx-repeats-writes.md)
- [A server that restarted while most were out refused writes with a time to live](no-time-while-most-servers-are-out.md)
- [Notes could outgrow memory, and then moves ended in doubt](notes-outgrow-memory.md)
- [Old copies in two zones confirmed each other](old-copies-in-two-zones.md)
- [A drop that had timed out deleted items that were put after its repeat had succeeded](old-drop-deletes-reloaded-layer.md)
- [In history that 0.5.0 wrote, a small layer counts as large](old-history-counts-a-small-layer-as-large.md)
- [`recover` took an old home for a damaged one, and brought deleted items back](old-home-undoes-deletes.md)
- [The `recover` of 0.3.0 gave up a running server of an upgraded cluster](old-recover-gives-up-a-survivor.md)
- [A quoted TSV cell was cut to its first line](old-tsv-export-cut.md)
- [One full voter made its ranges refuse moves and deletes, and a disk with no space stayed full](one-full-voter-refuses-moves.md)
- [One large value ended many watches](one-large-value-ended-many-watches.md)
- [One layer could take all the room for bulky receipts](one-layer-took-all-room-for-receipts.md)
- [One put blocked a call of overlapping fences](one-put-blocked-overlapping-fences.md)
- [An outage of some ranges held up all calls of a TypeScript client](one-range-stalls-a-typescript-client.md)
- [One reboot lost the time of a whole stop](one-reboot-lost-a-whole-stop.md)
- [One server's wrong clock took the time from a backup's items, and added it to new ones](one-wrong-clock-changes-time-left.md)
- [`restore --only-missing --into` built no index](only-missing-built-no-index.md)
- [A server's metrics named layers and grants to a caller without a token](open-metrics-name-layers.md)
- [Other datums passed for WGS 84](other-datums-passed-for-wgs84.md)
- [A patch of only the outline also moved the item](outline-patch-moves-position.md)
- [An export published another export's unfinished file](overlapping-exports-publish-a-part.md)
- [The start of an overload passed for a slow spell, and writes took up to 10 s](overload-passes-for-a-slow-spell.md)
- [Six failures under overload had no test](overloads-in-the-simulator.md)
- [A `recover` that another had overtaken brought dropped items back](overtaken-recover-brings-items-back.md)
- [A page that was its whole range was evicted before the search that had waited for it](page-evicted-before-its-search.md)
- [Columns after a Parquet file's geometry were numbered too low](parquet-column-numbers-shifted.md)
- [A GeoParquet export declared its edges flat](parquet-export-called-edges-flat.md)
- [Ids from Parquet's doubles were stored as 1.2345678E7](parquet-ids-got-exponents.md)
- [GeoParquet was written and read without the sides of its rings](parquet-ignored-the-sides-of-rings.md)
- [Parquet packed with LZ4 was refused, with advice to use LZ4](parquet-lz4-refused.md)
- [A damaged count in a Parquet footer lost rows without a word](parquet-row-count-believed.md)
- [Times from Parquet compared wrongly, and durations lost their days](parquet-times-compared-wrongly.md)
- [Searches answered from a cluster that was only partly restored](part-of-a-restore-passes-for-all.md)
- [A small batch of patches of large items ends in doubt (open)](patches-of-large-items-end-in-doubt.md)
- [Patches of large shapes held their old rows without a bound](patches-of-shapes-held-their-rows-without-bound.md)
- [Moving patches between sound ranges waited for other ranges that were down](patches-wait-for-other-ranges.md)
- [A Python or TypeScript caller that woke from a long pause repeated a write whose key was forgotten](paused-caller-adds-again.md)
- [A gateway that woke from a long pause made a keyed add a second time](paused-gateway-adds-again.md)
- [A paused gateway runs an abandoned `DEL` after its repeat has succeeded](paused-gateway-runs-an-abandoned-drop.md)
- [A pending change kept its whole request in memory](pending-changes-kept-their-requests.md)
- [A server whose shapes were beyond its memory ran out of it when it started](pieces-beyond-memory-ended-a-start.md)
- [`recover --plan` went on past bad blocks that it found after its fence](plan-ignores-later-bad-blocks.md)
- [A polygon fence ignored its `radius_m`](polygon-fence-ignored-its-radius.md)
- [A burst of hard polygons stops a cluster](polygons-stop-a-cluster.md)
- [A plain object's id was replaced by one under `properties`](properties-replace-a-plain-objects-id.md)
- [A cluster with many protected layers could be neither restored nor mirrored into a smaller one](protections-did-not-fit-a-smaller-cluster.md)
- [The Python and TypeScript clients took a proxy's reply for a gateway's](proxy-reply-taken-for-outcome.md)
- [An HTTP put lost the fields after the 33rd member](put-drops-late-fields.md)
- [A client throttled quiet ground along with a crowd](quiet-ground-throttled-with-crowd.md)
- [The bounds of ranges show where other layers' items are piled (open)](range-bounds-show-a-pile.md)
- [A range that `recover` founded twice lost the items that had moved to it](range-founded-twice-loses-movers.md)
- [Without follower reads, one broken link from a client failed a range's searches](reads-took-no-detour.md)
- [An empty disk was ready before it had any range](ready-before-refill.md)
- [Adds from many clients ran all servers out of memory](receipts-fill-the-heap.md)
- [Past 4 GB of receipts in one home, a repeat was applied again](receipts-past-four-gigabytes-were-not-found.md)
- [Recorders withheld a restarted partner's saved count](recorders-withheld-a-saved-count.md)
- [`recover` let in an empty server under a running server's name](recover-admits-a-namesake.md)
- [`recover` deleted items that were put after a drop](recover-applies-an-uncommitted-cut.md)
- [`recover` cannot name a write, or keep a delete, of which no disk has a trace](recover-cannot-know-what-no-disk-holds.md)
- [`recover` deleted saved items that the best copy had, and listed none](recover-deletes-by-an-uncommitted-mark.md)
- [`recover` threw away the last row of an item that had moved to lost ground](recover-drops-a-row-that-shows-through.md)
- [`recover` let a server join whose build was too old, and stopped when that did](recover-enlists-too-old-a-build.md)
- [`recover` erased the other sound copies while the new range had only one](recover-erases-the-other-copies.md)
- [A recovery from copies older than 64 drops brought a dropped layer's items back](recover-forgets-an-old-drop.md)
- [`recover` made voters of servers that were too full to take the rows](recover-founds-on-full-disks.md)
- [`recover` gave up a server that ran, and that only the command could not use](recover-gives-up-a-running-server.md)
- [`recover` gave up a survivor that failed while it ran](recover-gives-up-a-survivor.md)
- [`recover` ignored the last copy, on a disk that it had given up before](recover-ignores-a-given-up-disk.md)
- [`recover` ignored the remnants in a folder that was set aside](recover-ignores-remnants-that-are-set-aside.md)
- [`recover` listed deleted and dropped items as lost](recover-lists-deleted-items-as-lost.md)
- [`recover` never ended if an empty server ran the last release](recover-loops-on-an-old-spare.md)
- [`recover --accept-loss` lost more than the look before it had shown](recover-loses-more-than-it-showed.md)
- [`recover` destroyed moving items that a sound copy had](recover-loses-movers-beside-a-sound-copy.md)
- [`recover` applied a patch to an older row](recover-patches-an-older-row.md)
- [One bad block made `recover` take most of the ground from an old copy](recover-prefers-an-old-copy-to-a-damaged-one.md)
- [`recover` let the ground answer before it had the homes' pending writes](recover-releases-ground-too-soon.md)
- [`recover` brought deleted items back on ground that was never lost](recover-repeats-a-put-after-its-delete.md)
- [`recover` applied old writes again, over later ones on ground that was never lost](recover-repeats-old-writes.md)
- [`recover` put back old rows whose items may have been deleted](recover-revives-rows-without-proof.md)
- [`recover` ran out of memory on long ids, while it held every home](recover-runs-out-of-memory.md)
- [`recover` stops at a range that loses its majority just after the first survey](recover-stops-amid-a-move.md)
- [`recover` stopped for a slow lender, a restart, or a replaced replica](recover-stops-and-must-be-run-again.md)
- [`recover` stops if it must search a server that has just restarted](recover-stops-at-a-restarted-server.md)
- [`recover` held every home, and then stopped at ground that had no room](recover-stops-at-ground-without-room.md)
- [`recover` offered the rows of a dropped layer for import](recover-offers-dropped-rows.md)
- [`recover` printed a plan for a sound cluster](recover-takes-a-drop-for-a-disagreement.md)
- [`recover` brought back items that a sound copy had as deleted](recover-undeletes-beside-a-sound-copy.md)
- [`recover` brought back a dropped layer, and a restore that had ended](recover-undoes-a-finished-drop.md)
- [`recover` waited five minutes for a server whose disk had no room](recover-waits-for-a-full-server.md)
- [A later `recover` waits 42 s for disks that an earlier one gave up](recover-waits-for-old-disks.md)
- [Items expired early after `recover` founded the control range again](recovery-forgets-clock-lead.md)
- [A Redis `DEL` deleted members that its connection had added after it](redis-del-deletes-later-members.md)
- [A long Redis pipeline deadlocked at 1.5 MiB of unread replies](redis-pipeline-deadlocks.md)
- [In a Redis pipeline, a later read of a member showed an older position](redis-reads-go-back-in-time.md)
- [Redis commands that were wholly refused ended `outcome_unknown`](redis-refusal-called-unknown.md)
- [One refusal did not end with its counter's name](refusal-without-its-counter.md)
- [Repair fills a small disk](repair-fills-a-small-disk.md)
- [The repeat of a keyed write got another error than its first request](repeat-gets-another-answer.md)
- [A repeated batch applied an item's writes out of order](repeated-batch-reorders.md)
- [A replica's id wraps after 8 million changes of its range](replica-ids-wrap.md)
- [A restart lifted a recovery's fence, and the next run discarded the writes since](restart-lifts-a-recovery-fence.md)
- [Servers that restarted together witnessed a paused server's dead lease](restarted-witnesses-back-a-dead-lease.md)
- [A restore said "complete" after a recovery had lost its items, or after it was given up](restore-complete-after-a-loss.md)
- [A restore said "complete" without half of the items that never expire](restore-complete-with-items-missing.md)
- [A restore that is killed in its last step exits 4 when it is run again](restore-killed-in-its-last-step.md)
- [A restore set back writes that had been acknowledged](restore-overwrites-acknowledged-writes.md)
- [At the limit of indexes, a restore failed in its last step and stayed closed](restore-stopped-at-the-limit-of-indexes.md)
- [Revoked grants work again after all disks are restored (open)](restored-disks-bring-back-grants.md)
- [`notes.retention-ms` could not be changed, and nothing said so](retention-setting-ignored.md)
- [A revoked token worked for any time where the control range was out of reach](revoked-token-works-where-cut-off.md)
- [A large number that 0.4.0 stored no longer equalled the text that wrote it](rounded-numbers-stop-matching.md)
- [A large row group of Parquet killed the import](row-group-exhausted-the-heap.md)
- [Rows above the header were skipped as a title](rows-above-header-skipped.md)
- [Saved writes were reported as refused when their reply passed 16 MiB](saved-writes-were-refused-as-too-large.md)
- [A scan of one layer gave the ids and positions of other layers' items](scans-name-other-layers.md)
- [A Redis search around a moving member lacked that member](search-around-a-member-lacks-it.md)
- [A search chased a fast-moving item without end](search-chases-without-end.md)
- [Searches were refused in the seconds after a bulk import](searches-refused-after-an-import.md)
- [Settings made old sightings current](settings-made-old-sightings-current.md)
- [Unnamed shares of two backups, taken minutes apart, passed as one](shares-of-separate-folders-pass-as-one.md)
- [Shares of two backups passed as one](shares-of-two-backups-pass-as-one.md)
- [The shares of a restore found no item of the layer, and were complete](shares-restored-nothing-and-were-complete.md)
- [Shares of a restore that started together refused each other](shares-that-started-together-chose-different-times.md)
- [Calls with a short timeout gave the wrong reason for failing](short-timeouts-give-wrong-reasons.md)
- [A short `status --wait` exited 0 with a server dead](short-wait-passes-a-dead-server.md)
- [A server whose disk hung exited with 143 after SIGTERM](sigterm-waits-for-a-hung-disk.md)
- [Slow batches of gets became a flood of single ones](slow-batches-of-gets-became-a-flood.md)
- [With slow checkpoints and writes going on, no export or backup got on](slow-checkpoints-stop-a-backup.md)
- [With a low rate and large pieces, an empty server was never filled](slow-copies-never-end.md)
- [A restore from snapshots lost items that were saved before any of them](snapshots-lose-movers.md)
- [A clean stop paused writes for a second while ground was splitting](splits-kept-a-stopping-reader.md)
- [A restore that stalled before its last step ended a later restore](stalled-restore-ends-a-later-one.md)
- [Watches that are not read fail the others](stalled-watches-fail-the-others.md)
- [A loss of power during a start destroyed synced groups of the log](start-tears-synced-groups.md)
- [A status timed out now and then while two of three servers were silent](status-met-silent-servers-twice.md)
- [The status missed a broken link between replicas](status-missed-a-link-between-replicas.md)
- [The status missed a replica that was far behind](status-missed-a-replica-far-behind.md)
- [The status missed a zone beside servers without one](status-missed-a-zone-beside-unzoned-servers.md)
- [The status said "drained" too early](status-said-drained-too-early.md)
- [A search of a range that had stopped did not say why](stopped-range-gave-no-reason.md)
- [Callers without a token filled a server's memory](strangers-filled-a-servers-memory.md)
- [An overload ended a small server, whose collector had freed live objects](the-collector-freed-live-objects.md)
- [`recover` missed a bad block in a range that a copy's log absorbs](survey-misses-a-bad-block-behind-a-merge.md)
- [`meander check` blamed the client for the wait of its own threads](the-check-timed-its-own-threads.md)
- [The checker blamed a cursor that a restore had ended](the-checker-blamed-a-cursor-that-a-restore-ended.md)
- [The simulator counted a replaced disk for the quorum](the-checker-counted-a-replaced-disk.md)
- [The write fence let an old write through, and refused a newer one](the-fence-compared-unlike-times.md)
- [The list of layers failed once one home had 16 MiB of their names](the-list-of-layers-is-too-large.md)
- [`anyHasFields` said no across a restore of disks](the-look-for-fields-missed-a-restore.md)
- [The live map could not draw a layer named `..`](the-map-drew-no-layer-named-by-dots.md)
- [The live map drew shapes wrongly, or not at all](the-map-drew-shapes-wrongly.md)
- [The live map leaves out a strip that crosses the view (open)](the-map-misses-a-strip.md)
- [The live map showed deleted items as current](the-map-showed-the-past-as-current.md)
- [The live map showed too few items, or old ones, as current](the-map-showed-too-few-or-old-items.md)
- [A cursor expired when two disks were lost just after a move](the-newest-history-was-copied-last.md)
- [The simulator blamed a query for going to a replica that was new](the-routing-check-missed-a-new-replica.md)
- [The simulator took a right answer of `getAll` for stale](the-simulator-timed-many-gets-late.md)
- [The start-up cache stopped commands without a word](the-start-up-cache-stopped-commands.md)
- [The status told every grant which layer was being restored](the-status-named-a-restored-layer.md)
- [The file of unsure items had rows that were older than the cluster's](the-unsure-file-had-rows-older-than-those-lent.md)
- [A load in doubt refilled a layer after its own client had dropped it](threads-with-different-clocks.md)
- [Items expire early after three machines of four were paused, though the fourth ran on](three-paused-machines-of-four-expire-early.md)
- [Mapbox's decoder read a tile's large negative numbers as positive](tiles-turned-large-negatives-positive.md)
- [A stray TSV quote swallowed rows of another width](tsv-quote-swallows-short-rows.md)
- [`--ttl 30d` meant 30 seconds](ttl-days-are-seconds.md)
- [Two drops in a row leave a write in doubt](two-drops-leave-a-write-in-doubt.md)
- [Two fast clocks expired items early](two-fast-clocks-expired-items-early.md)
- [Items expire early after two machines of three were paused, though the third ran on](two-paused-machines-expire-early.md)
- [A decimal comma in `value` cast no doubt, and "decimal degrees" stopped an import](two-small-misreadings-of-tables.md)
- [An answer was stale when the client's and the server's clocks both stopped](two-stopped-clocks-stale-answer.md)
- [A stored 2^63 equalled the last 512 longs](two-to-the-63-equals-longs.md)
- [Unfinished frames filled a server's heap](unfinished-frames-filled-a-servers-heap.md)
- [Without `--name`, a server refused its own folder at a new address](unnamed-server-refuses-own-folder.md)
- [The file of unsure items had too little time to live](unsure-file-cuts-a-time-to-live.md)
- [Past 10,000 names, unsure items were counted twice](unsure-items-were-counted-twice.md)
- [`upgrade` counted a report that was made before it was asked for](upgrade-counts-a-stale-report.md)
- [`upgrade` passed over an old server that had just joined](upgrade-passed-over-a-new-server.md)
- [`upgrade` went on asking for a drain that had been done](upgrade-refuses-after-a-drain.md)
- [`--order=-height` was refused](values-like-options-refused.md)
- [Versions leapt by decades at each start of a server](versions-leapt-at-each-start.md)
- [`vouch` ended the doubt about a decayed end of the log](vouch-ends-a-doubt.md)
- [A `drain` that was still waiting undid `drain --cancel`](waiting-drain-undoes-its-cancel.md)
- [Without a control range, `status` showed a waiting server as up](waiting-server-shows-as-up.md)
- [One request can stop servers for seconds (open)](work-that-no-meter-counts.md)
- [Writes behind a stranded change ended in doubt, long into an outage](writes-behind-a-stranded-change-ended-in-doubt.md)
- [Writes before a salvage displaced the last row of an item](writes-displace-a-kept-row.md)
- [Writes were refused in the seconds after a bulk import](writes-refused-after-an-import.md)
- [A watch by a client of 0.6.0 missed a layer that was being restored](an-old-watch-misses-a-restored-layer.md)
- [A few writes were refused as a zone returned](writes-refused-as-a-zone-returns.md)

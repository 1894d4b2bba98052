# A token that may only read one layer can end other layers' cursors

**Found by** the model that built the grants.

**How it shows.** One feed, large grid or tile of a busy layer has it recorded. Its records fill `history.mb`, and a quiet layer's cursor fails with `cursor_expired` long before the retention. No change is skipped silently.

**Cause.** A server has one history, whose blocks mix all layers, and one time up to which it has deleted them.

These ways were weighed:

| Way | Against |
|---|---|
| A right to start a recording | Feeds, watches and tiles all need it, so nearly every reader would have it. |
| Stop recording the largest layer when the room is spent | That ends the feeds of a busy layer that keep up, which work today. |
| Give quiet layers blocks of their own | Each would keep a whole segment of the file from being freed. |
| Append the quiet layers' records again before a block is deleted | The likeliest. It needs a deletion time for each layer in the saved coverage, in the replies that say what a server lacks, and in the copying of history to new replicas. A mistake there skips changes silently. |

**Fix.** The last way. A full history takes only from the layers with over half of an equal share, and appends the others' records again (`Thinning`). The coverage has a deletion time for each layer. A new replica first copies what some server has whole, and then the thinned past, whose tenures name the layers that they lack.

Copying thinned history at once would have been simpler. But it would have lost a busy layer's changes which a less busy server still had.

**Cost.** While the history is full, a server reads back each block that has a small layer in it. A busy layer may be left with half of `history.mb`. It works from `meander upgrade` on. A disk below its reserve still deletes all layers alike.

**Test.** `SharedHistoryScenarioTest`, and the small layer of `HistoryChurn`.

**The fix brought a bug,** found by a model testing it. A checkpoint deleted thinned segments before it committed the records that it had spared. A kill in between lost the quiet layers' history on that server,
and one on each server ended their cursors. Segments now go after the commit, unless the disk is below its reserve. One that a kill leaves behind goes with its neighbour.
`HistoryFileTest.aCheckpointThatNeverCommitsDeletesNothing` shows it. The simulator could not, since its checkpoints are atomic.

# Two drops in a row leave a write in doubt

The simulator found it. Nothing was lost or applied twice.

**What happened.** In seed 7310053 on 6728f779, which has no faults, a put ended as `outcome_unknown` after 4 s, with time left. The docs allow that only after a lost reply. Those of 0.4.0 allowed it for any write that was still being retried.

| Time | Event |
|---|---|
| 5.15 s | The put begins. |
| 5.20 s | Its home's leader hands over, and answers that it is in doubt. |
| 5.63 to 8.86 s | Fifteen tries are turned away, because a drop has closed the layer. They miss the moment in which it is open between two drops. |
| 7.65 s | The second drop is called. It outdates stamps that are over 2 s older, and clears their receipts. |
| 9.10 s | The home no longer remembers the put. |

**Cause.** A drop keeps 2 s of receipts, which was meant to cover a retry after a change of leader. That was enough while writes went on beside a drop. Now that a drop closes its layer, it can itself hold up the retry for longer.

**Options.** The third was built.

| Option | Against it |
|---|---|
| Answer from the receipt while the layer is closed | It settles only a try that took effect. |
| Keep the layer open for a while between two drops | It makes the case rarer, and repeated drops slower. |
| A drop keeps the receipts that the one before it kept. The home tells the client that its write never happened and never will, and the client gives it a new stamp. | A write that rebalancing alone has held up for 2 s still ends unknown beside one drop. |
| The same answer, and a drop keeps all receipts | It closes the whole gap, also for lost replies. But a drop then rewrites every row that was written in the last 30 s. Imported rows no longer have receipts, so that may now be affordable. |

The last was left because a drop right after a large batch would hold all its rows as changed, on top of the heap that they take.

**Fix.** A cleared cut records when its layer reopened, and which receipts it cleared. A drop that is called within 2 s of that clears no more than those. A home that outdates a write, and would still have its receipt but has none,
answers that the stamp is void (`LayerCuts.voids`). The client then stamps the write anew. It goes on counting the doubts of the old stamp, so a late refusal of one of those cannot end a doubt under the new one.

**Cost.** Two fields in a cut, from cluster version 4. Drops in quick succession keep more receipts.

**Test.** `DropScenarioTest.aWriteInDoubtIsSavedAfterTwoDropsInARow`, which was an expected failure. `HomeDropTest` shows that a write whose receipt was cleared is never called void.

**A lead that failed.** A model reviewing the fix asked whether a write that was applied before a drop can be called void, and so be applied twice. It cannot: a receipt outlasts its stamp, and a home says void only if no cut has cleared
receipts past that stamp. `HomeDropTest.noWriteIsBothAppliedAndCalledVoid` tries 5,000 writes amid drops, and `DropScenarioTest.aWriteInDoubtThatWasAppliedBeforeTwoDropsIsNotAppliedAgain` adds the client.

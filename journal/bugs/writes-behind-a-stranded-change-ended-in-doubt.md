# Writes behind a stranded change ended in doubt, long into an outage

**Found by** a model testing the core, on real processes.

**How it showed.** Some items' ground lost its majority while their last puts were pending. Whenever their home then split or changed its leader, new puts of them ended as `outcome_unknown` for about 4 s, with any timeout.

**Cause.** A write waits behind its item's pending change, and was refused only once that had been stuck for 4.5 s. A new leader starts that count again, and the client gives an attempt up after 4 s. Nor was such a write handed back before a short timeout.

**Fix.** A write that joins the line behind a logged change has that change's ground checked, as any write has its own. And a write that waits unlogged for the ground is handed back before its timeout, behind a change, an inspection or a bulk insert alike.

**Cost.** A probe of a range that has not answered lately. A write with a short timeout that is still in a busy item's line is refused with the words for silent ground.

**Test.** `StrandedChangeScenarioTest`.

# A restore's authority is tested in the log

## The problem

Models testing 0.7.0 found eleven ways in which a mirror, a restore or a recovery acted when it no longer should have. Three lost acknowledged writes. A review of the design saw one cause: authority was tested when a run began, and the run then went on for any time.
Only a restore's writes carried its number, and those could even raise the fence that was meant to judge them.

## The rule

1. Every write, drop, policy, index and table of grants of a restore or a mirror carries its number. Applying the entry compares that with the open one.
2. No write raises a fence.
3. Homes close before the ground, and open after it.
4. A promotion takes a number of its own in all homes, which waits for drops, before it opens any.
5. A recovery gives revived ranges every guard that any range knows of.

## Options

**A mirror's drop.** Testing the number in every home's `CLOSE` would leave a drop half begun. So only the layer's own home tests it, and the promotion waits for a drop that has begun. A home that is out now holds up the opening of all others.
The promotion's number is chosen when its step is applied. The leader's clock would nearly always do, but a claim that is still in the log can be ahead of it.

**Which restore may replace another.** Refusing every new number while one is open is simplest. But the command line of 0.7.0 replaces the claim of a killed run, and withdraws its own under another number, so both would have needed an operator.
A home cannot tell a claim from a restore by its own writes either, since a small backup reaches few homes. So the restore says when it is about to load. It then ends all lower numbers, as a mirror does. That needs no new state, and merges and recoveries already carry it.

**When a home opens.** It could end the restore at the cut and refuse only writes until its clearing. Gets would then show items that a search of all layers hides. So all of it ends at the clearing. That needed no new field: applying a clearing now always ends the restore, which changes nothing in an old log, where the cut has.

**Protections in a recovery.** Protecting every layer of a lost home needs no copies. But it needs a list of layers while the homes are held, and it would fail the drops of clusters that never used a policy.
Keeping each home's whole list in all others grows with the square of the homes, as every split leaves another. So all homes keep one revision for each protected layer. They are told after the acknowledgement, since otherwise a change of policy would need every home.

## Cost

Three bytes in each entry of a home. A change of a policy is one entry in every home, and the names of all protected layers are in every home's checkpoint. Nearly all of it holds only from cluster version 6 on.

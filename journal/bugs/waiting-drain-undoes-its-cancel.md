# A `drain` that was still waiting undid `drain --cancel`

**Found by** a model testing the operator's tools.

**How it showed.** The cancel said that the server was in service again. A quarter of a second later it was being drained anew.

**Cause.** The command watched a drain by repeating the order.

**Fix.** The reply names the revision of the server's record that the order was given at, and the command sends that back. The order is still repeated, since a proposal may be lost, but once the record has
changed it is refused with `conflict`. A flag for "only ask" would have left a gap: a command that is suspended after its first call has yet to see its order in force.

**Cost.** It holds from cluster version 2, since a server of 0.3.0 refuses the field. A command of 0.3.0 still repeats its order.

**Test.** `DrainScenarioTest.watchingADrainDoesNotUndoItsCancel`.

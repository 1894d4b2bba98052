# One refusal did not end with its counter's name

**Found by** a model writing the test for [hung checkpoints](hung-checkpoints-refuse-writes.md).

**How it showed.** Writes failed with "range 1134419444434224 has too many writes in progress", and nothing said which rule that was.

**Cause.** A leader's own limit on unapplied entries builds its refusal apart from the other rules of overload.

**Fix.** It ends with `(range_overloaded)`, the cause under which it is counted. **Cost.** None.

**Test.** `HungCheckpointScenarioTest.aLoadThatFillsTheRoomBeforeTheHandoverFailsNoWrite` checks every refusal's ending.

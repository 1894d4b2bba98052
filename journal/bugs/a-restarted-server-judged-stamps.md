# A server that had just restarted ended writes in doubt

**Found by** a comparison of two releases in the simulator, in which one server was killed for 2 s at 70% of the capacity.

**How it showed.** Five writes ended as `outcome_unknown`, "its home no longer remembers it", with 8 s of their timeout left. Nothing was lost.

**Cause.** A server resumes its version clock from the saved reading or its wall clock, and catches up only when it hears from a peer. It judged a write's stamp before it looked whether it led the home. So it told writes that only came by in search
of the leader that their stamps were ahead. A write in doubt cannot take a new stamp, and so ended. It needs a wall clock that is behind the cluster's fastest by 0.4 s more than the write's age.

**A wrong guess.** The message pointed to forgotten receipts. The client says that for every refusal of a stamp.

**Fix.** Only the home's leader judges a stamp. It has heard from a majority. Inserts of an import still check first.

**Test.** `VersionClockScenarioTest.aServerThatRestartsWithItsClockBehindEndsNoWriteInDoubt`.

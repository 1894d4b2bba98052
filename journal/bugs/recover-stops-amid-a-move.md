# `recover` stops at a range that loses its majority just after the first survey

**Found by** `RecoveryUnderLoadTest`, when a change to another part altered the timing of one seed.

**How it showed.** A voter and the learner of a move died, and a recovery began at once. It ended with "has no majority", and had to be run again. Nothing was lost.

**Cause.** A range that had a leader in any survey was taken to be sound. But for one election time that leader takes the learner to be alive, and gave it a vote in place of a live replica.

**Fix.** While the server that a range is moving to does not answer, its leader counts only in the last survey.

**Cost.** Such a run surveys until the move is given up, and at most for the usual 6 s.

**Test.** `RecoveryAmidMoveScenarioTest`.

# A split left a removed part's record of history

**Found by** a model that read the fix of tenures.

**How it would show.** A split skips a part whose replica was removed from this server before. Its tenure stayed open, so the server would claim those keys' whole history if they came back before a restart.

**Fix.** The tenure ends there, as at any other removal.

**Test.** `SkippedPartScenarioTest`, which plants the mark of the removal. 80 seeds never reached that branch, since it takes a displaced replica that returns by a copy from before the split, which was delayed while the part came to the server and left it again.

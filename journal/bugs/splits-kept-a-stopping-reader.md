# A clean stop paused writes for a second while ground was splitting

**Found by** `UpgradeScenarioTest` in CI, once other fixes had changed its timing. By reading, 0.5.0 has it too.

**How it showed.** A write took 1 s, just after a server had stopped cleanly. The handover had used up its 5 s.

**Cause.** A stopping server leaves a range's readers once its lease has run out. A new leader counts every reader as holding a fresh lease, and each split makes new leaders. With splits under a lease apart, the server never left.

**Fix.** Splits and ordered changes of leader already waited for a silent reader's lease, for the same reason. They now wait for a stopping reader's too.

**Cost.** Such a split comes up to one lease later.

**Test.** `StopBesideSplitsScenarioTest`. Its first form passed without the fix: items in random order spread over the parts, which then split ever more seldom. It now writes them in the order of their keys.

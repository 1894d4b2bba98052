# An interrupted `recover` never named the items that it gave up

**Found by** a model testing the operator's tools.

**How it showed.** A run got Ctrl-C after the comparison. The next exited 0 with `items_lost: 0`, though 38 to 56 items were gone.

**Cause.** Mending overwrites the home's row, which is the only evidence of the loss. The names were only in the command's memory, and were printed at its end.

**Fix.** Before each round of mending, the servers that answer save the lists so far (`Harms`). A later run or look starts from the newest that it finds. They are cleared only after a run with `--accept-loss` has printed them.

An item that was saved and not yet mended is found again, and must count once. A name tells that while all are named. Beyond that, the saved lists say up to which home key they are complete.
If further ranges were lost in between, that mark is not used, so an unnamed item may count twice, but none is left out.

Keeping the lists in the homes, in the entry that mends, would need no such care. But they would go with the hold, before the command prints.

**Cost.** A checkpoint on each server for each round that harms an item. Of each list 256 KiB of names are saved, which is fewer than 10,000 if names pass 26 bytes. Servers of 0.3.0 save nothing.

**Test.** `RecoveryFaultsScenarioTest.theItemsThatAnInterruptedRunGaveUpAreListedByTheNext`, and `HarmsTest`.

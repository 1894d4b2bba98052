# A write that met a conflict could take two timeouts

**Found by** a model testing writes in doubt. One write took 15 s with a timeout of 10, and it guessed the cause. That run was not repeated.

**Cause.** After a conflict, `writeOrRead` reads the item, and that read had a timeout of its own. The HTTP gateway uses this call. It is the twin of [the load's](a-load-takes-two-timeouts.md), which we had missed.

**Fix.** The read has what is left of the call's time.

**Cost.** A late conflict more often comes without its item, which was always allowed.

**Test.** `WriteOrReadScenarioTest`.

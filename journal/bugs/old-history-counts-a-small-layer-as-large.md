# In history that 0.5.0 wrote, a small layer counts as large

**Found by** a model trying to break [the sharing of a full history](a-reader-ends-others-cursors.md).

**How it showed.** The history overflowed after an upgrade, and a layer of 0.5 MB lost its cursor from before it, in two runs of two. 0.5.0 would have ended that cursor too.

**Cause.** The blocks of 0.5.0 do not say how many bytes each layer has, so each counts as the whole block.

**Fix.** A server reads such blocks and measures their layers before it thins any.

**Cost.** One read of the old history after the upgrade, and after each start until it has aged out. A full history may pass its limit meanwhile.

**Test.** `OldHistoryTest`.

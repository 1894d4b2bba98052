# In history that 0.5.0 wrote, a small layer counts as large

**Found by** a model trying to break [the sharing of a full history](a-reader-ends-others-cursors.md).

**How it showed.** The history overflowed after an upgrade, and a layer of 0.5 MB lost its cursor from before it, in two runs of two. 0.5.0 would have ended that cursor too.

**Cause.** The blocks of 0.5.0 do not say how many bytes each layer has, so each counts as the whole block.

**Open.** It ends once those blocks have aged out. No fix was tried, and it has no test.

# An export of small items ran out of a heap of 64 MB

**Found by** a model testing the operator's tools.

**How it showed.** With 1.2 million items without values, `meander export` died of `OutOfMemoryError` in two runs of two. It passed with 96 MB. Nothing was lost.

**Cause.** A guess: pages are bounded by their bytes on the wire, and tiny rows grow many times as `Export.give` makes items of them.

**Open.** There was no time for a fix or a test.

# A nearest search gave more items than its limit

**Found by** a model reviewing the path for replies that are the whole answer. No release had it.

**How it showed.** The nearest 10,001 of 10,021 small items were all 10,021.

**Cause.** When servers cannot apply a limit, as past 10,000, the client reads all in a circle, and applies the limit and the cursor itself.
`NearestRows` serves both kinds of request, and took any whole reply as cut already. It did not count those rows either, so the circle grew to the search's radius.

**Fix.** A whole reply skips the cut only if its request had the limit.

**Cost.** None for the usual nearest search.

**Test.** `LargeLimitScenarioTest`, and the mutation `whole-uncut`.

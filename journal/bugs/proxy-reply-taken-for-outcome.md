# The Python and TypeScript clients took a proxy's reply for a gateway's

**Found by** a model testing what Meander assumes of other software.

**How it showed.** A 502 with a JSON `error` made a saved add fail as one that had changed nothing. After a 303, TypeScript's `fetch` sent a `GET`, whose 200 passed for a saved put. From reading, a 404 for a wrong path ended a real doubt.

**Cause.** Any body that parsed was believed, and any 4xx was a refusal.

**Fix.** An error counts only with a known code, that code's status and `X-Request-Id`. The body alone would not do, since `unavailable` with 503 is what other software says too. A success must have its call's member. All else is a lost reply, and no redirect is followed. Only a replay, a conflict or a missing item ends a doubt.

**Cost.** A proxy's 401 or 413 now fails only after the timeout, and a write as `outcome_unknown`. TypeScript no longer follows 307 either.

**Test.** Each client's tests of a lost reply and of a proxy's reply, with six or seven kinds of reply, and TypeScript's of a redirect.

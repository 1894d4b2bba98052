# A forbidden batch was parsed whole

**Found by** a model that read the gateway's parsing of large bodies.

**How it showed.** A batch for a layer beyond its grant took the time and memory of all its writes before it was refused.

**Cause.** Rights were checked only when the batch was sent.

**Fix.** Each write is also checked as it is parsed.

**Cost.** One more look at the grant for each write. A batch that is both forbidden and malformed further on gets 403, not 400.

**Test.** `GrantsTest`, where a forbidden write is followed by what is no JSON.

# A grant's limits on reads cut its calls off, and refuse its feeds and watches (open)

**Found by** a model testing grants.

**How it shows.** Under `--cpu-ms-per-s 10`, a search of 100,000 items is refused for the debt of its own first pages, on every try. A feed's snapshot is refused while the grant is in debt, and an export is slowed. Under `--max-ranges`, a Java watch of a wide area is `too_large`.

**Cause.** A server judges each request, and cannot tell a call's later pages, or the listing of a watch or a snapshot, from a new search.

**The idea.** A mark in the request would let any grant skip its limits. So a client would wait out `retry_after_ms` once its call has progressed, and list a watch's area in parts. That has not been tried.

**Test.** Three tests of `GrantShareScenarioTest` are expected to fail. The simulator's servers could not show any limit before, since each of their parts was given its own copy of the grants.

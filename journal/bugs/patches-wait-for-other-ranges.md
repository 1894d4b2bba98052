# Moving patches between sound ranges waited for other ranges that were down

**Found by** a model testing the bound on the items that homes carry.

**How it showed.** Twenty simulated ranges lost their majority with 80 patched items of 100 KB on their way to them. A patch between two sound ranges then ended `outcome_unknown`.

**Cause.** An item kept its share of the home's room until it had arrived. Each range may take a sixteenth past the first half, so eight that were down filled it for as long as they stayed down.

**Fix.** A range whose leader is lost or silent has none of the room. The home drops its items, which their origins still have, and leaves a question that changes nothing in each one's place, so the
range's queue is as long and as old as before. The answer starts the move again. No item is fetched for such a range, or from one.

Waiting for the calls to a frozen leader to fail would not do: they last 5 s, and a write is given up after 4.5 s. So items that have been sent are dropped too. If such a call succeeds after all,
its result counts, or a server that falls silent over every large item would never get one.

**Cost.** Items on their way as a leader changes are fetched twice. Other patches can still wait the 0.4 to 1.5 s in which a server is found silent.

**Test.** `ForwardingScenarioTest`. `ForwardingOutageTest` now says which ranges are down: it gave no way to tell them from slow ones, whose items must stay counted.

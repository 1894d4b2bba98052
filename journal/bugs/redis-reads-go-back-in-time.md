# In a Redis pipeline, a later read of a member showed an older position

**Found by** a model testing the clients and connectors.

**How it showed.** While a member moved, about one in 500 pipelined `ZSCORE`s gave the position from before the previous reply's.

**Cause.** Reads of one member ran side by side, and the earlier could be answered later. So could two searches of one key, or a search and a read of a member.

**Fix.** All commands of a member take turns, and a search has its key to itself on its connection. That made `Turns` shorter.

| Option | Verdict |
|---|---|
| Let searches of disjoint areas run together | A member that moves between them is seen at its new place, and then at its old one. |
| Run them together, and repeat one that contradicts an earlier reply | Counts, and searches with `COUNT`, do not say enough to tell. |
| Run them together twice, and take the answers that stay the same | A member that moves between two areas and back may be missing from all four. It doubles the work, and gains nothing where members keep moving. |
| Send them in order, and rely on the links | That orders only those that one replica of one range answers. A member moves between ranges. |
| Give equal searches one answer | Sound, but only benchmarks send those. |
| Turns | Chosen. |

**Cost.** One connection's pipelined searches of one key no longer overlap. With `redis-benchmark -P 32` and `GEOSEARCH` on one key, on three cores for everything, one run each: 5,600 a second in place of 36,000 on one connection, and 33,000 in place of 46,000 on 32. Without a pipeline it is about as before.

**Test.** `RedisPipelineScenarioTest.aReadShowsNothingOlderThanTheReadBeforeIt`, and the mutation `after-search`.

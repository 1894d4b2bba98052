# Request keys

The client's own retries never applied twice, but a caller's did: 200 bookings with 20 repeats took 220 slots. A key must hold for ten minutes, through any gateway, for every write at the peak. That is 50 million receipts, twenty times as many as homes kept before.

## Where the receipts lie

A key belongs to one item, so its receipt can lie in the item's home and commit with the write. The figures here are estimates; only the last design was built.

| Design | For each write, on each replica | Why not |
|---|---|---|
| In the item's row, like the receipts of stamps | The whole row is stored again | A locker with 300 bookings a second would have a row of 6 MB |
| A row for each receipt, at the item's key | A row, later its deletion, and a place in the table | One read of a cold item would read all its receipts. Expiry needs a sweep. |
| A row for each, at a hash of item and key | The same | It would lie in another home, and need two commits |
| In the range's record | Nothing | Each checkpoint would store them all again |
| **Appended to segments, with an index only at the leader** | A copy of 32 bytes | |

The last works because a follower never needs to find a receipt. The leader runs one write of an item at a time, and has applied all earlier ones, so it can look before it logs. A repeat is then answered without any entry.
Since replicas decide nothing from receipts, they need not agree on when those leave memory, or on where segments end.

A segment is a row at the home's first key, stored at each checkpoint. So moves, restarts and snapshots carry receipts without knowing of them. Only a split must divide them, for which each has 32 bits of its item's hash.

They all stay in memory. At the peak that is 15 MB a server, so keeping them on disk behind a filter would gain nothing there. A small cluster that is run flat out is the case that this does not serve: with 4 GB of `memory.mb`, three servers hold about 45,000 keyed writes a second.

## Time

The version clock leaps with any wall clock, so it cannot date a receipt. The retention of stamps' receipts is counted by each leader, and starts again with each restart or move: at ten minutes, a home that moved often would never forget. So the home logs its own clock, a count of periods of 10 s.
Any replica that has seen the present period last that long may, as leader, log the next.

## After a recovery

A home that has been set back cannot tell a repeat from a new key. We weighed two rules.

| Rule | Verdict |
|---|---|
| Doubt only the items that the ground shows to have changed | Most keyed writes would go on. But a lost 409 leaves no trace, nor does an insert whose delete is lost too, nor a write whose ground was lost with its home. |
| **Doubt every key of that home for one retention** | Never wrong, and ten lines. Keyed writes of its items fail for eleven minutes, and others go on. |

Its surviving receipts go too, since the best copy's log may end in writes that were never committed.

## The cost

Three servers had two quiet cores each, and one Java client sent 30,000 puts a second to 500,000 items, a few far busier than the rest. Runs of 12 s alternated on one cluster, after two to warm it up.

| Each put has | The servers' CPU for one, in µs, all three together | The client's |
|---|---|---|
| No key | 127.1, 124.5, 121.8, 124.1 | 16.5 to 17.7 |
| A UUID | 139.4, 126.4, 127.4, 131.9 | 16.3 to 18.1 |

That is 5.5% more on average, and 10% in the first pair, when the keys' code was least warm. The homes held up to 1.8 million receipts, a tenth of what ten minutes at that rate would leave, and none had begun to expire.

## Checks

One seed in four gives half of its single writes a key, and repeats them through other clients: at once, after failures, and seconds after the outcome. The history has each as one write, so every existing check sees a second effect.
150 such seeds had 22,397 replays and no failure. `meander check` does the same on real processes, through Java and HTTP. `RequestKeysOverHttpTest` makes 200 bookings through two gateways while each server is killed in turn, kills all, and repeats 20: 200 slots are taken.

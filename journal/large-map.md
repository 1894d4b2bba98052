# A map of 37,000 ranges

Two billion items make about 37,000 ranges. Figures here are from a shared machine with three times as much work as cores, so only their ratios mean much.

## The problem

A review found that the map took over 20 MB in every server and in every thread of a client, and that the quorum's count scanned it. Reading every use of the map, and profiling
`sim/simulate scale 400 36000 10`, found more:

| Cost | When |
|---|---|
| A scan for the server's own ranges | For **each tick** while its disk was unconfirmed |
| A scan for missing ranges, with two look-ups of names for each replica | For each report while a server caught up |
| A scan for the servers that hold replicas | After any change of the map |
| A count of all servers | For each range on each tick and batch, while a quorum was missing. This was 52% of all samples in a restart of 400 simulated servers. |
| A scan for gaps | For each try of a client that waited for its map |
| A scan for retentions; another for a draining server | For each status; for each question about the drain |
| A status drawn from the whole map | Every 2 s on each restarted server, while the control range was down |

## What was chosen

- **The map keeps counts as it changes**: replicas by server, the routes on this server, and how far the keys are covered. A missing quorum is counted again only once something has been heard that could make one.
- **Routes lie in an immutable B-tree**, so the threads of a client share one map without a lock.
- **All but 2,048 hints are kept encoded.** A small cluster never encodes one.
- **Each thread keeps its own feed, and they share a cursor.** A thread that is blocked or broken thus holds up no other.
- **A client names the keys that its calls wait for**, and gets their routes with the next page. The map notes each failed look-up, so no kind of call needed a change.

| | 0.4.0 | Now |
|---|---|---|
| Heap, with compact object headers | 22.1 MB a thread | 11.4 MB a client |
| A look-up and its voters, among 1,000 busy ranges | 230-330 ns | 145-195 ns |
| The same, evenly over all ranges | 1.05-1.35 µs | 0.85-1.75 µs |
| `meander near`, start to end, with a small map | 0.93-1.18 s | 0.88-1.00 s |
| The same with 37,000 ranges, the wanted one last | 1.16-1.55 s | 0.78-1.08 s |
| A cold JVM has the whole map after | 1.1 s | 1.5 s |

For the last three, a stand-in served the large map, whose ranges all lay on three real servers. The whole map comes later because pages have 500 routes in place of 2,000, which keeps a server's task near a millisecond.

## What failed, or was set aside

| Option | Verdict |
|---|---|
| Wanted keys alone | `near` took 1.19-1.46 s, hardly a gain. Two pages of 500 routes in code that was not compiled yet cost most of what the whole map had. Pages that a client waits for now have 16. |
| Shorter pages with gossip as it was | It asked for one page a tick, so a restarted server needed 7 s for its map. The simulator showed this as a flat 700 MB/s for 14 s. It now asks again at once. |
| Every thread asking whenever a call lacked a route | Eight threads fetched the map twice over. A thread now stands back while another is paging. |
| A concurrent skip list | A split is several changes, and a reader between them would see a gap or an overlap. |
| One thread that owns the feed | Callbacks run on the client's threads, so a slow one would stop the map for all. |
| Digests, so that a new gossip peer need not send its whole map | Not built. A restart costs about eight maps of 5 MB, spread over seven servers, and its cost does grow with the ranges. |

## Marks of removed replicas

A removed replica left a mark for good, so that no late copy could bring it back. Ranges that split and merge again get new ids, so there was no end to them.

A time limit is unsafe: a peer that has been off for a month may offer its copy, just after a restart has emptied the map. Two such replicas would be a majority. So once the map shows that a range was absorbed, its mark is replaced by the
saved descriptor of the absorber. The map starts with those, and the rule that already refused superseded copies does the rest. Later merges over the same keys overwrite it. Marks from earlier releases do not say where their range lay, and stay.

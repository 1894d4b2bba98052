# Many reads, and pages of a layer

A thousand gets took 90 to 300 ms in a trial on busy cores, where PostGIS took 10. Each get asks a home and then the ground, and has a witness, so that is 3,000 requests.

## Sharing requests

| Option | Verdict |
|---|---|
| Only an HTTP call that starts a thousand gets | Leaves every request to the servers in place. |
| Gather all gets of one pass of the client's loop | Would help Redis pipelines too. But unrelated callers would share timeouts and failures, and every plain get would pay for the gathering. Not built. |
| One question to each home and one to each server of the ground, with single gets for whatever that leaves open | Chosen. |

The batch has no logic of its own for moved items, cold homes, splits or ranges that are down. It gives those names to `Get`, and all that remain if it fails. It first did so for a stall too, which [made overload worse](bugs/slow-batches-of-gets-became-a-flood.md).
That is also what makes each read fail by itself. A home must say which names it has not answered, or a client with an old map would take them for missing.

On a shared machine, with three servers and a gateway on eight cores, a million items and new random ids each time. Medians in ms:

| | HTTP | Java |
|---|---|---|
| 10 gets | 2.3 | |
| 1,000 gets | 10.3, and 12.0 in another run | 7.2 |
| The same as single gets | 716 and 1,198, one after the other | 12.5, all at once |
| 10,000 gets | 77 and 97 | |
| 1,000 times the nearest 10 | 24 and 32 | 10.9 |

The gain in Java is smaller than the trial suggested, since single gets that start together already share their system calls. Seven microseconds a get is still several times what
its two look-ups and its bytes need. It was not profiled. With thousands of homes a thousand ids share few questions to them, so there the gain should shrink to that on the ground.

A reply is gathered and limited to 32 MiB. Streaming it in order would still hold every later result while an earlier one waits.

## Listing

Pages of a search missed 8 to 42 of 10,000 moving bikes, and an export keeps the names that it has given, which no cursor can hold. Home keys never change, so a listing goes by those,
and reads its items as above.

Some Redis clients read a cursor as a double, so the cursor is the top 51 bits of the key. Only a page that ends between ids that share those bits has its last id for a cursor, and `ZSCAN` then reads on.

| On the same cluster | Time |
|---|---|
| A page of 100 | 3.7 ms, on busier cores |
| 999,000 items, by 1,000 and by 10,000 | 11.3 s and 7.3 s; on busier cores 16.0 and 10.3 |
| The same by `ZSCAN` with a count of 1,000, from Python | 13.9 s, on busier cores |
| A layer of 1,000 among the million | 46 ms |

The last row is the weakness. Homes mix all layers, so a small layer costs a pass over the names of each home that has any of it, at about 35 ns a name. At two billion items that is over a minute, in
pages that end after a quarter of the timeout. An index by layer would cost memory for every item, and was not built.

# Merging replies, and streaming large answers

## The problem

A large answer is many replies, read at different times while items move. The client must drop repeats and chase what slipped
through, at 3 million items a second and in 256 MB for 5 million, without making the usual one-reply query pay for it.

## The first reply needs almost no notes

The client cannot know beforehand that a query will need a second reply. The options were to ask every query for a window of notes,
or to ask for none and throw the first page away when it is not the last. The first taxes every query near a stadium; the second
costs a round trip and 256 KB.

We argued for a third: if all other requests are sent after the first reply has come, whatever had left its ground has already
arrived somewhere yet to be read, so it needs no notes at all. **That was wrong**, and the protocol's model said so:

| Rule | Model |
|---|---|
| The first read gives no notes | An item is missing, after 163,624 states |
| The first read gives only the notes that are not yet complete | No wrong answer in 7,183,209 states |
| The same for later reads too, as a control | An item is missing, after 55,367 states |

A move inside one range is one log entry, so its departure can be seen on one replica while another still lacks its arrival. Such a
note is not yet complete. So the usual request asks for a window of 1 µs, and `NoteWindow` holds the rule.

## Dropping repeats

Five million items with values of 128 bytes, three server processes, a client heap of 256 MB (`ClusterBenchmark stream` and
`LogicBenchmark` in the client's tests). The machine had a load of 35 to 50 on 32 cores, so compare within a column only.

| Table | Commit | Table alone, ns a name | Client CPU, µs an item | Bytes a name |
|---|---|---|---|---|
| Linear probing, 64 + 16 bits, growing by a quarter | 7cde78d | 450 to 590 | | 14.5 |
| The same, touching 64 slots before using them | faeea4d | 260 to 380 | 0.34 to 0.40 | 14.5 |
| Buckets of eight with a word of tags, growing by half | 1200711 | | 0.25 to 0.30 | |
| The same, with segments that grow at different sizes | 8c659a2 | 160 to 310 | 0.19 to 0.31 | 12.9 |

The second and third rows were run alternately. We had guessed that hashing would be the cost; it was under a tenth, and the rest was
cache misses and long probes. With the last row, warm streams ran at 3.5 to 5.2 million items a second in one series and at 1.9 to
2.1 million in a later one, with the client's thread half idle. A JVM's first stream ran at 1.1 million.

Hashing did matter for answers of thousands, whose table stays in the cache: dropping repeats was two thirds of the client's CPU for
10,000 items. Three changes followed, timed alone in ns a name:

| | 10,000 in one reply | 60,000 in pages | 4.5 million |
|---|---|---|---|
| A multiplying hash (`IdHash`) in place of Guava's two | 23 | 41 | 87 |
| Its keys worked out once, and one probe for a new name | 18 | 35 | 87 |
| Touching only the tags, a first table twice as large, growing fourfold while small | 16 | 22 | 65 to 75 |

An answer of one reply skips the table. `DistinctRows` first looks for any two equal hashes, in a throwaway array, and builds the table
only if it finds some. Its first version looked at each layer's rows apart, and an existing test showed that a reply may name a layer twice.
Having the server prove that two of its ranges share no name was set aside: after a restart it cannot know which moves are under way.
With the larger first reply (below), the client's CPU for 10,000 items fell from 930 µs to 465-553.

The table keeps 77 bits of two hashes, not names. A 64-bit fingerprint would drop an item from one in 1.5 million such answers;
with 77 bits it is under one in ten billion. Whole names would not fit in 16 bytes.

## Pages

Four pages of 256 KiB are in flight, each for its own span, since a span's next page starts where its last one ended. In one series,
pages of 128 KiB gave 1.7 to 1.8 million items a second, 256 KiB 2.3 to 2.7 and 1 MiB 2.3 to 2.4.

A request that expects to be the only one asks for four pages' worth. We expected that to save the servers a third, since paging cut
10,000 items into about eight requests. It saved them nothing: their cost follows the bytes, and a reply of 1 MiB no longer fits the
processor's second cache. It stays for the client, and for the round trips. One cluster on a busy machine, the sizes in turn, medians
of ten windows, in µs for a mean of 10,000 items without values:

| First reply | Servers | Client |
|---|---|---|
| 256 KiB | 508 | 620 |
| 512 KiB | 488 | 521 |
| 1 MiB | 502 | 470 |

A server that is behind cuts it back to one page, so that refusing a large answer costs what it did.

Small queries on the *same* client as a stream at full speed went from a p99 of 2.5 and 4.5 ms to 5.6 and 6.2, and their median
tripled, because the thread is saturated. From another process they went from 10.0 and 10.9 ms to 13.6 and 10.5.

A small read that arrived during one page used to wait for a second too: its reply stayed in the output buffer while the next page was built.
Now the replies are written first. The machine's own noise was larger than the effect, so one run switched between three ways every second, with
5,000 nearest searches a second from another process, beside streams of 3 million items at 4.3 million a second:

| µs | p50 | p90 | p95 | p99 |
|---|---|---|---|---|
| A page straight after the small reads | 337 | 735 | 1,047 | 2,207 |
| Replies first (kept) | 335 | 651 | 923 | 1,975 |
| The same, with pages cut to 96 KiB | 327 | 591 | 875 | 2,095 |

Smaller pages did nothing for the p99, and cost requests. With no stream, that run's p99 was 3,647, early in its client's life, so it says
nothing about the ratio of the two.

## What the slowest small queries wait for

We had blamed the pages on the servers' threads. A trace of each query over 0.8 ms, beside the kernel's record of scheduling, showed otherwise: 81% of them lost most of
their time before they left their own client. That process shared three cores with the streaming one, which makes a gigabyte of garbage a second in a heap of 256 MB. Its
collector ran 1,400 pauses in 22 s, on all three cores. The servers' collectors played next to no part.

One run each at f133400, on a busy machine, with 5,000 nearest searches a second and the streams at 6.4 to 6.7 million items a second:

| The two clients | p99 alone, ms | Beside the streams |
|---|---|---|
| On the same three cores, untraced | 0.89 | 3.8 |
| The same, traced | 3.3, disturbed | 4.2 |
| On two and three cores of their own, traced | 1.29 | 1.64 |

With the clients apart, the queries that lost their time at a server rose from 115 to 206 of 50,000. So the pages were left as they are, and `bench/measure stream` takes
`STREAM_CORES`; its default still shares the cores. A process that shares all its cores with a stream at full speed still misses the target of 2x. Reusing the pages'
arrays would remove the garbage, but a caller may keep an `Answer`.

## Other choices

- A nearest N that does not fit one reply first asks for up to 10,000 without values, to learn a radius, and then pages through that
  circle, doubling it if short. Fetching the winners' values would read less, but a winner deleted meanwhile would leave N - 1.
- Sorting and decoding run on the reader's thread, so that a sorted answer of millions does not stop the loop.
- Export walks the homes, so it needs no table and no notes, and has no time limit. It ran at 487,000 items a second.
- A batch costs the loop 0.32 to 0.40 µs a write without a socket, and 2.0 µs in a live load that the servers held to 43,000 a second.

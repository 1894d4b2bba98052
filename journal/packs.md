# Packs: one compact form for blocks and replies

## The problem

With [columns](columns.md), an answer without values cost what its 40 bytes an item cost to move. For 10,000 results the kernel's send was 29% of a
server's profile, fetching blocks 20%, copying them and turning offsets into lengths 19%, and the copy into the socket's buffer with its
checksum 6%. That was 18 times less than Redis, against a target of 30. Packing at query time would have cost more than it saved.

## The choice

A block stores its rows as a reply carries them (`Packs`), so a whole block without values is one copy, and no row is touched.

- **Offsets from a base.** Latitude, longitude, version and id length each take the 0 to 8 bytes that their spread in the block needs. A
  position is the bits of its double, so it stays exact. A field's unused range lies half below and half above, and a write that falls outside repacks the block.
- **The ids' common prefix** is stored once.
- **Pages count packed bytes.** Most rows of that benchmark came in answers of several pages, which need notes, further requests and a table of
  names in the client. Twice as many rows now fit a sole reply.
- **A block wholly inside the area is not read until it is copied**, 16 blocks at a time.
- **Replies with values carry whole ids.** `Cursor.bytes()` shows an id and its value in one array. With a shared prefix (4b546df) the client had
  to copy every value for that, and reading 1,000 items cost it 115 µs against 82 before. Joining the ids costs a server about 4 ns a row.

The reply changed, so the wire format is version 3. The release's command line and ours each refused the other's servers, naming both versions.

| A million items of the bench, inserted one by one | Bytes in a reply without values, before / now | Memory beyond id and value (about 44 before) |
|---|---|---|
| Its own ids, which neighbours partly share; versions within 30 s | 39.9 / 20.6 | 30.3 |
| The same ids, shuffled | 39.9 / 23.0 | 32.5 |
| Random UUIDs; versions within 30 days | 64.0 / 54.1 | 40.8 |

So the gains below hold for short ids with a common beginning. Long random ids gain far less, and were not timed.

## Figures

An idle 32-vCPU AMD EPYC virtual machine, a million items, three runs each of 2ea3eeb and 3f0f9ab in turn. Other parts of the system changed between the two as
well. CPU in µs, each run's best round; no checked answer was wrong.

    taskset -c 6-9 ./meander bench peers --peers redis --items 1000000 --cores 0-5 --trials 'circle-10+' --duration 0.8 --rounds 6

| Results | Server before | Now | Client before | Now | Redis over ours, before | Now | Target |
|---|---|---|---|---|---|---|---|
| 10 | 8.3, 8.9, 9.2 | 7.8, 7.9, 8.8 | 12-13 | 12-13 | 1.8, 2.1, 1.9 | **1.9**, 2.1, **1.7** | 2 |
| 100 | 13.4, 14.5, 14.1 | 12.2, 11.5, 11.9 | 13-17 | 14-15 | 8.0, 8.7, 8.1 | 9.0, 10.0, 9.7 | 8 |
| 1,000 | 48, 51, 52 | 35, 33, 36 | 38-40 | 31-36 | 16, 16, 16 | 23, 24, 24 | 20 |
| 10,000 | 391, 476, 402 | 207, 214, 218 | 444-497 | 311-338 | 19, 18, 19 | 35, 34, 37 | 30 |

That client receives answers and does not read them. One that reads every id through `bytes()` first has the prefixes joined, and gives back about what it
saved: 568 µs against 516 for 10,000 results, in one run on a busy machine.

One run of cbaabe8 with PostGIS too, on three cores of a busy machine, gave 2.0, 12, 30 and 45 times less than the best peer, and 21 for the nearest 20. The other load slowed the peers more than us.

`IndexBenchmark 130`, both layouts at once on that busy machine, four runs, the first of an early version:

| | Columns | Packs |
|---|---|---|
| Load of 100,000 rows in key order, ms, one pass | 29, 69, 26, 36 | 29, 38, 45, 53 |
| Insert, µs | 1.9, 2.1, 2.2, 2.5 | 2.0, 1.9, 2.4, 2.8 |
| Move, µs, best pass | 2.6, 2.9, 3.0, 2.9 | 2.9, 3.0, 3.3, 3.6 |
| Bytes allocated for an insert | 289 | 397 |
| Bytes an item beyond id and value: loaded / inserted / after moves | 44 / 44 / 49 | 24 / 27 / 32 |

So **a move costs the index about 0.3 µs more**, which over three replicas is 1% to 3% of a durable move, and an insert about 0.1. A load may be slower too; its
runs differ too much to say. Searches with values take the index as long as before.

Parting `Columns` from `Block` (cd374e5) changed nothing measurable. In ten pairs of runs side by side, a move took 2.34 to 2.82 µs before and 2.34 to 2.78 after, and an
insert 1.27 to 1.53 and 1.26 to 1.60. In four pairs, searches differed by less than their spread.

Packs made the wire format version 3. Three servers of 2ea3eeb, killed after an import of 302,146 items, were started on 7f2cef4 and gave every item back.
Each version's client was refused by the other's servers, with a message that named both versions.

## What limits it now

The target for ten results is missed in two runs of three. Their profile is flat: waiting for the tree's nodes and blocks 19%, system calls 18%, messages 9%, the covering 5%,
and the compiler 4% or more, since a trial of seconds ends before it does. For 10,000 results, fetching blocks is about a quarter, and so is the kernel's send.

## Wrong guesses, and what was left

- We expected half the bytes to halve the index's own time. At first it did not fall at all: the sieve took twice as long, because the compiler reloads every
  field after a read through a `VarHandle`. With its constants in locals and one ellipse for both tests, it costs about what it did.
- A pack's size is not the sum of its parts' sizes. Cutting a page by such sums dropped a row of ground already reported as answered. `SearcherTest` found it before it was committed.

| Not built | Why |
|---|---|
| Writing packs straight into the socket's buffer | That copy is now 2% of a large answer, and the checksum another 2%. |
| Packed columns at the array's start, beside its header | With empty values, where the two are close anyway, searches were no quicker. |
| Fields of bits in place of bytes | Perhaps 1.5 bytes a row |
| Sending from pinned pages | On loopback the kernel copies them anyway. |

# Fields, pages and polygons in the scan

Filtering in the client took 120 rows and 2.7 round trips for the nearest 10 that 30% pass, and 2,400 rows and 7 trips when few match.

## Where fields lie

| Option | Verdict |
|---|---|
| In front of the value, with a flag in the row's header | Not built. A filter would touch a cache line or two of values for each row, and a reply without values would have to cut them out. |
| A typed column for each name | Not built. It is the quickest to scan, but items have no schema, and splits, merges and replies would each need to transpose. |
| After the value in a stored row; in one array of their own in a block | Chosen. An older row ends where its value does, so it reads as having none. A block without fields has a null. A reply copies the array. |

Each node has a summary: for each name the least and greatest number, and 64 bits for the other values. A Bloom filter alone would not
do, since 64 battery levels fill it and it says nothing of `>`. A summary only grows, until 32 rows have left and it is made anew. It
is kept up by writes, because searches run beside each other and may change nothing.

A nearest search used to be bounded by its limit. With a filter that no summary can rule out (`a=1` and `b=0` where a always equals b)
it would read the whole server under its locks. So it counts its work, gives up after about 2 ms, and says how far it came. The client
goes on with paged reads of growing circles, which it already had for large limits.

## Pages and shapes

A cursor is the last item's position and name. Distance and key follow from them, so there is no state, and a tie is cut as a limit
cuts it. Subtrees wholly nearer than the cursor are skipped. A later page still opens every block that the cursor's circle passes
through, so its cost grows with the square root of the items passed. The aim that page 50 cost what page 1 does is missed by a factor
of two. A limit on a box or polygon is the same search, over a circle clipped by the shape.

Containment is S2's. Its Java release 2.0 has no query for the closest edge, so a small tree of balls over the edges answers the one
other question: whether any edge passes near a point. That gives the covering, the skipping of blocks, and edges that count as inside.

## Figures

`FilterBenchmark` (run as `IndexBenchmark` is): 2 million items with two fields, best of 7 passes, on an otherwise idle 32-vCPU AMD EPYC
virtual machine. One run, index only.

| | µs |
|---|---|
| Nearest 10, no fields stored; with fields | 9.9; 11.7 |
| 30% match; 2% match; 0.05% match, by a rare text | 13.5; 27.2; 52.2 |
| Page 50; page 5,000 | 22.5; 170 |
| Searching a polygon round 570 items, with 8 to 10,000 vertices | 406 to 445 |
| Making one of 8, 100 and 10,000 vertices | 68, 133, 10,700 |

Fetching ahead the blocks that a page or filter will open, by itself, on a busy machine with both builds running at once: page 50 from
38 to 25 µs, page 5,000 from 331 to 156, 2% from 55 to 42. The unfiltered line differed by a tenth to a fifth between the two.

Items without fields take 22.0 bytes beyond id and value, where they took 21.8: two references in each block. Their times in
`IndexBenchmark` were within its spread (radius 171 m: 7.3 to 8.3 µs before, 7.6 to 8.8 after).

`bench peers --items 400000 --trials 'where.*'`, once, at a load average of 20 to 25, with the servers still warming up. Server CPU in µs:

| Nearest 10 | Meander | PostGIS with a partial index for the condition |
|---|---|---|
| No condition | 20.6 | 368 |
| 30% match | 39.6 | 242 |
| 2% match | 62.7 | 157 |

That is 1.9 and 3.0 times the unfiltered search, against aims of 1.5 and 5, and 6.1 and 2.5 times less than PostGIS, against 10. A
partial index holds only the matches, so PostGIS gets quicker as the filter narrows, where a scan gets slower.

## Sketches

On a quiet machine the filter that 30% pass cost 1.5 to 1.8 times the plain search, and missed its aim. It parsed the fields of every row of every block
that it opened, some twenty cache lines a block.

| Option | Verdict |
|---|---|
| Remember each block's matches for the last few filters | Not built. It is PostGIS's partial index, made on the fly, and would have come closest to ten times PostGIS. But it helps only where thresholds repeat, and searches would write to shared memory. |
| A byte for each field of each row | Not built. No scale suits both a battery level and a rating. |
| A half-precision float for each, bit-sliced, with a bit that says whether it is exact | Chosen. Whole numbers to 2,048 are decided without reading a row. For a text, one row answers for all that were found equal when they were written. |

`bench peers --peers none --items 1000000 --trials 'where.*'`, three alternating runs of 983ae8d and of the sketches on an idle machine. Server µs:

| | Before | With sketches |
|---|---|---|
| No condition | 14.4, 16.4, 18.3 | 16.6, 16.2, 18.3 |
| 30% match | 26.3, 27.6, 27.8 | 22.0, 20.9, 21.7 |
| 2% match | 51.8, 54.9, 54.1 | 39.8, 39.3, 40.9 |

That includes a wider fetching ahead, which was not timed by itself on the idle machine; on a busy one its effect was within the noise. Two conditions
(`state=free`, `battery>=70`) gain most: 25 to 12 µs in the index alone, on a busy machine. The price is 8.6 bytes an item for two fields, and about a tenth more time for a put into the index.

I had expected 2% to come near the plain search. The filter itself is now 8% of its time. The rest is in opening the blocks and branches that hold some 500 rows, and in
copying ten rows from nine blocks, none of it more than a sixth. Only an index that holds the matches alone would remove that.

A later page spends a third of its time bounding the rows of the blocks on the cursor's circle, and a quarter fetching them. Joining its two passes over
each block might save a tenth, and was not built.

## Left

- A row in a block that an edge passes near costs about 0.5 µs. Gathering the block's few edges once and counting crossings would
  probably cut that several times.
- A star of 10,000 long spikes took 1.7 s for its first count and 0.8 s for its second, over 3,000 items. Its pages are now shorter,
  but checking and indexing it is still one piece of work, in the gateway and once in each server.

## The limit on a polygon

It was first 10,000 vertices. On a busy machine the worst valid ones took 0.14 to 1 s to build (3,332 holes) and 0.4 s more for their covering, under the server's
layout lock. On a server without query threads that is an election. The limit is now 2,000, and the covering is made before any lock is taken.
That was not enough: [large ones are now built on another thread](bugs/polygons-stop-a-cluster.md).

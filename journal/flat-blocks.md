# Flat blocks

## The problem

Finding rows and copying them was 21 of a query's 55 µs in 0.6.0, and changing the index 4.4 of the 7.7 µs that applying a write took. A model of another index had the mean query at 8 µs against 17, and a write at 2 against 5.
It lay off the heap, appended rows, and searched 32-bit positions with the Vector API. It had no poles, filters, pages or splits.

## The choice

The tree stays, with its exact boxes and its summaries of fields. A block is one array:

    points | starts | cells | heads | spare room | values

- **Heads and values are [as a reply has them](row-format.md).** A run of rows is two copies, straight into the link's buffer.
- **A point is 16 bits each way, on the block's own grid.** That is four cache lines for a block, where packed headers took 14 and the model 8. A block of 200 m has steps of 6 mm, and one of a millimetre steps of 30 nm, so
  positions that are smeared finely cost no more than others. The grid is twice as wide as the rows need, and is drawn anew when one falls outside.
- **Each block has its own bound on the error** (`Ruler`): the rounding, the tilt of the meridians across the block, and the curvature between it and the centre. Nothing else need be right for an answer to be exact. The
  antimeridian is a shift of the centre by 360°. Close to a pole and beyond 600 km the bound would be poor, and rows are measured.
- **A nearest search usually measures no row.** It keeps an upper bound for each. N rows lie within the Nth least of those, and if no other row's lower bound does, they are the answer. In the peak mix 23% of searches have to
  measure, mostly for ties at a venue.
- **The Nth is found by counting** with vectors, against guesses that take the rows to be spread evenly over a disc.
- **A box compares grid lines.** Rounding never reverses an order, so that needs no bound at all.
- **Cells take as few bytes as the block needs,** about 4.5 in place of 8.

## Figures

The index alone, on one thread, with the copy into a direct buffer: 6 million items of the bench in 90 ranges, after a million of the mix's writes, on ZGC. Both builds ran in turns in one process, on a seed that nothing was
tuned to. The machine was a 32-core AMD EPYC **with a load average of 80 to 105 from other work**, so only the ratios mean much. µs of CPU, as the median of three passes, and for the new index also the worst.

| | Rows | 0.6.0 | Plain loops | With vectors | Worst pass: 0.6.0; now | With UUIDs: 0.6.0; now |
|---|---|---|---|---|---|---|
| **The mix's mean query** | | 21.6 | 18.0 | **16.3** | | 32.4; 25.6 |
| Nearest | 29 | 15.4 | 13.4 | 11.2 | 19.3; 16.3 | 22.1; 17.8 |
| Circle | 398 | 35.7 | 27.9 | 27.4 | 36.6; 27.9 | 56.3; 43.5 |
| All layers in 1 km | 12,400 | 1,204 | 992 | 1,002 | 1,404; 1,126 | 1,855; 1,396 |
| Circle, without values | 398 | 20.6 | 19.4 | 16.8 | 24.8; 21.4 | 33.1; 24.5 |
| All layers, without values | 13,600 | 596 | 554 | 548 | 620; 555 | 827; 644 |
| Box | 146 | 27.1 | 23.5 | 22.8 | 29.6; 24.9 | 31.8; 23.2 |
| Polygon, without values | 178 | 65.0 | 62.4 | 66.9 | 75.4; 76.2 | 88.6; 89.7 |
| Grid | | 369 | 317 | 284 | 500; 395 | 747; 665 |
| Circle of 50 m | 12 | 6.8 | 5.9 | 4.8 | 10.3; 8.3 | 12.5; 9.7 |
| Nearest 5,000 | | 1,122 | 897 | 806 | 1,317; 1,009 | 1,568; 1,024 |
| Nearest, from far out of town | 20 | 84 | 70 | 68 | 92; 75 | 82; 59 |
| **A write**, once | | 6.7 | | **6.1** | | 7.5; 6.6 |

So a search takes a quarter less and a write a tenth. **The model's half is missed.**

**Large answers without values first became twice as dear** for a whole server, though not for the index. Those of 25,000 rows no longer fitted one reply, and pages cost a second search and a table of names in the client. Such
answers now get a first reply of twice the size. After that `bench peers` had 10,000 results at 1,111 µs against 1,276, and 1,000 at 417 against 361. That was one run beside other work that moved its rounds threefold, so
**it does not show that they are as cheap as before.**

## What had become slower

Later runs in the same way found two kinds of search behind 0.6.0. Filters were not among them: of nine in `FilterBenchmark`, six took 3% to 41% less and three up to 10% more, in one run of each build side by side.

| µs, on a busy machine: the median of seven passes, and the worst | 0.6.0 | Flat blocks | Now |
|---|---|---|---|
| Polygon of 12 vertices, 168 rows without values | 76; 82 | 80; 84 | **52;** 58 |
| Nearest 20, from far out of town | 94; 112 | 104; 121 | 93; 112 |

**A polygon** tested every row of a block that an edge passes, with two sines and cosines each. Across one block an edge is a straight line to within millimetres (`Border`). Rows that are surely on the same side of
every near edge share their answer, so one of them is tested, and only the points of the others are read. Taking out either the bound on the curvature or that on the rounding fails `PolygonSieveTest`.

**A far search** took an arcsine for each box. Any beginning of its series is a lower bound, which is all that a box needs.

**Large answers without values are still dearer than in 0.6.0, where ids are short.** A row takes 41 bytes, not 25, and three quarters of the server's time goes with the bytes: copying, the checksum and the kernel.
Pages play no part any more. These are a whole server's µs, by `bench peers --peers none`, in turns on disturbed machines:

| Results | 0.6.0 | Now |
|---|---|---|
| 10; 100, one run | 14; 18 | 13; 18 |
| 1,000 | 38, 129, 60, 96 | 47, 80, 63, 105 |
| 10,000 | 261, 537, 291, 435 | **451, 461, 420, 632** |

Only a denser row in such replies would mend that, at the price of a second format and a loop over the rows. It was not built.

## Appending lost

The first version (8c3bd9c2) appended a put's row, closed a removed row's slot, and laid the block out anew when its room ran out. The model does the same with a bit for each live row.

| On quiet cores, ZGC | 0.6.0 | Appending | In key order |
|---|---|---|---|
| A write, µs | 5.9 | 5.5 | 5.7 |
| Nearest | 12.8 | 11.8 | 10.4 |
| Circle | 28.2 | **30.6** | 20.9 |
| Bytes an item after the writes | 181 | 197 | 194 |

Within 250 bytes a copy, a block has room for about three more rows. So every third put copied all 10 KB, which costs what shifting 5 KB at each put does. Meanwhile every write broke a run: a circle was copied in 60 runs, of
which 41 ended at such a break. The model had a fifth of each block spare, and 70 bytes an item in free lists.

## Vectors, and a cold start

| ns a call | Plain | AVX-512 | AVX2 | 128 bits |
|---|---|---|---|---|
| Which of 60 rows are in a circle | 81 | 11 | 20 | 22 |
| Their distances | 100 | 21 | 30 | 29 |
| The Nth of about 150 | 445 | 146 | 192 | 258 |

All four ran on one processor, limited by `-XX:UseAVX` and `-XX:MaxVectorSize`. The last has NEON's width, and the code uses nothing that NEON lacks. **It has not run on Arm.**

The two sets give the same bits, so the simulator does not care which runs. A server begins with the plain one. Eight seconds after a thread's 10,000th search, another thread races the two on made-up blocks until the
vectors win, which took 1.1 to 1.4 s of CPU, the compiler's included. Without the optimizing compiler, or with `-XX:UseAVX=0`, they never won, and the plain set stayed. The first seconds of a whole server were not timed with and without this.

## Wrong guesses

- **That vectors are two thirds of the gain,** as in the model. They are a third at most: 0.8 to 2 µs of a nearest search. The model's plain code read twice the bytes, and a search here scores only four blocks.
- **That the rest was arithmetic too.** A miss that depends on the one before takes 350 ns on this machine with huge pages and 650 without, and a copy from memory runs at 7 GB/s. A nearest search has about 15 such misses in a
  row: the layer, two for each branch and each batch of blocks, and the rows. Asking for one row costs two thirds of asking for thirty. A circle's 70 KB cannot be copied in under 10 µs.

| Tried | Result |
|---|---|
| Reading all chosen bytes ahead of their copy; from several runs in turn | No gain; a third slower. Only each run's first line is read ahead. |
| Reading a branch's nearest three to five children as soon as it is opened | 10% to 25% slower |
| A branch that also points to its children's arrays, to save the miss on their objects | 2% to 6%, within the noise, for two more things to keep right |
| 15 or 31 children in place of 24; a first batch of four blocks in place of three | No difference |
| Fetching the blocks of sibling branches together, in an area search | Within the noise. Kept, since it takes about five misses out of the row. |
| Walking down for two to eight queued searches together, to the three nearest blocks of each | 9.1 µs a nearest search without, and 9.3, 9.0 and 9.0 with. A core fetches a line in about 10 ns however many it asks for, and over half of a search is computing. |
| Walking down for 16 writes together (`WritePrefetch`) | 4.9 to 4.1 µs. Kept. |

Blocks off the heap were not built. Their gain in the model was huge pages, and [the heap can have those](huge-pages.md) too.

## How it is checked

`SearcherTest` compares every kind of search with brute force, as before. `RulerTest` checks the bounds themselves, and `KernelsTest` that both sets agree. Eleven faults were put in one at a time, and each failed within 25 seeds:
each of five terms of the error left out or halved, four places where the doubt or the rim was ignored, the last row's distance, and a box's edge taken as sure.

In all the timed searches above but the grid, the digest of the rows, values and radii was that of 0.6.0's index.

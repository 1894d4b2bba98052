# What queries read: blocks under a tree of boxes

## The problem

A candidate read through a RocksDB iterator costs 250 to 900 ns, and one in a sorted array 2 to 14. But items move
all the time, most searches want the nearest few of one layer, and 200,000 items can share one coordinate. So the
arrays must take writes, and a nearest search must cost what N costs.

## The choice

Each layer of a range is a B+ tree in key order. A leaf is a block of up to 64 rows and 16 KB: see
[columns.md](columns.md) for its layout. An inner node keeps
each child's exact bounding box, so the tree is also a Hilbert R-tree.

- **Area searches** prune by box, take blocks that are wholly inside untested, and sieve the rest between two
  ellipses. Only rows between the ellipses (about 15 cm of a 1 km circle) get the exact distance. Hits are one 64-bit
  mask a block, and are copied run by run at the end.
- **Pages** over several layers are cut by a quickselect on the masks, so the layers are never merged. A page also
  ends after 384 sieved blocks or 1,536 whole ones, whether or not anything matched; each layer gets at least four.
- **Nearest searches** are best-first over all trees at once. Rows come out in their final order, so the first copy
  of a name is its nearest. A child whose box is a point is a pile: it takes one place in the queue, and is read in
  key order as far as needed. That is why boxes are exact doubles.
- **Other ranges** are asked for only when the search outgrows the largest cell around the centre that lies in its
  first range, and then in steps of 1.5 to 4 times the radius.

Set aside on paper, not built:

| Option | Why not |
|---|---|
| Find blocks by the covering's key spans | 2.5 to 2.9 candidates a result, and no help for nearest-N or piles |
| Unit vectors in columns | 24 bytes an item against 8 |
| Append rows and leave holes | With little spare room it compacts every few writes, and breaks up the runs |
| Guess the radius from neighbours on the curve | Beside a city, the guess can take in the whole city |

## Figures

These are for the first layout, with whole rows back to back; [columns.md](columns.md) has later ones.

`IndexBenchmark`: 2 million items in 20 cities and 20 ranges, 12-byte ids, 64-byte values, each call at a random
item's place.

    mvn -q -pl index -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -Xms3g -Xmx3g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders \
      -cp index/target/classes:index/target/test-classes:$(cat index/target/classpath) \
      dev.meander.index.IndexBenchmark 64

Microseconds of processor time, as median (best) of nine passes, on a 32-vCPU AMD EPYC virtual machine **with a load
average of 44 from other work**. Medians moved by 1.7x from run to run, and best passes mostly by under 1.3x. All four
columns ran at the same time. The prototype is one read-only sorted array with no layers, ranges, pages or reply, on
data of the same shape; idle, it took 2.2, 5, 18 and 77 µs for the radius rows without values.

| Search | Goal | Prototype | First version (1db1f53) | Rows (f69473f) | Vector API (7132533) |
|---|---|---|---|---|---|
| 10 results | 2 | 4.0 (3.9) | 7.6 (6.6) | 4.3 (4.0) | 5.7 (5.1) |
| 100 | 5 | 7.7 (7.0) | 11.1 (10.7) | 11.1 (7.3) | 6.6 (6.4) |
| 1,000 | 20 | 26 (25) | 39 (38) | 31 (26) | 30 (30) |
| 10,000 | 100 | 192 (157) | 239 (229) | 199 (183) | 284 (238) |
| 15,000 of five layers | | | 521 (514) | 505 (393) | 388 (385) |
| Nearest 20 in 1 km | 4 | 9.2 (9.2) | 15.5 (15.4) | 16.9 (9.7) | |
| in 40 km | | | 15.6 (15.3) | 10.0 (9.8) | |
| of a layer of 1 in 1,000 | | | 6.4 (6.3) | 7.2 (6.3) | |
| of five layers | | | 37 (35) | 26 (24) | |
| on a pile of 200,000, warm | | | 5.3 (5.2) | 5.9 (5.9) | |
| the pile cut into 16 ranges, warm | | | 10.5 (10.3) | 11.7 (10.8) | |
| an ordinary spot, warm | | | 5.7 (5.6) | 7.4 (6.8) | |
| Nearest 10,000 | | | 4,150 (4,040) | 2,320 (2,290) | |
| Move | 1 | | 3.4 (3.2) | 3.2 (2.7) | |

Every goal for time is missed: searches by 1.3 to 2.5 times on their best pass, and moves by about 3. The prototype
misses them by nearly as much under that load; in another run its nearest 20 took 6.3 µs against our 9.8. Nothing here
has been timed on an idle machine. A small search leaves 2 to 4 KB of short-lived garbage.

Loading 100,000 rows in key order takes 15 to 20 ms once compiled. By the index's own count an item costs 58.5 bytes
beyond its id and value after a load, and 74 after two moves of every item, against a goal of 60. Of those, 28 are the
row's header and 28 its columns. The rest is nodes, and spare room that saves copying a block at every write.

## What set the speed

We expected arithmetic to matter, and it was memory. On this machine a cache miss that depends on the one before took
500 ns, or 200 with transparent huge pages; independent misses took 30 and 11 each.

| Change | Effect, on best passes |
|---|---|
| Transparent huge pages | About 20% off searches and moves |
| Read all of a branch's wanted children, and all wanted rows, in tight loops before using them; bound boxes by series in place of sines | Nearest 20 from 16.9 to 12.8 µs; 100 results from 13.7 to 8.8 |
| A tournament in place of a heap of nodes; arrays of references made afresh for each search, to spare G1's write barrier | Nearest 20 from 12.8 to 10.9 µs, for 1.4 KB more garbage |
| End a page one block early, so that it needs no cutting | 10,000 results from 247 to 190 µs |
| Read ahead the bytes that a write shifts | None; removed |

Before the page change, half of a 10,000-row search was already the copy, at about 8 GB/s.

## Scalar against the Vector API

With 16 lanes, a warm block scans at 0.46 ns a row against 2.2. But only blocks on the rim are scanned, which was 3%
of a large search's profile, and whole searches showed no gain above the noise. Nearest searches, three quarters of
the load, do not use that loop. The incubating module would need a flag in every build and launch, and prints a
warning at each start. The scalar loop stays.

The two were not run against each other on the peak mix, because the difference could not show there: in a profile of a server
under that mix the whole loop is 47 of 31,565 samples, or 0.15%. In `bench peers` it is 1.4% to 3.8%. Positions now lie 28 bytes
apart, so vectors would also need a column of their own, for 8 bytes an item.

## How it is checked

`SearcherTest` compares pages, boxes and nearest-N with brute force over random writes, splits, holes and piles, at
poles and seams, from centimetres to the whole globe, mostly with an item exactly on the rim. 1,500 seeds passed
(`-Dseeds=1500`). Eight faults were put in one at a time, and each failed within eight seeds: four rounding margins
set to zero, no clipping of other layers at a page's end, no check for repeated names, no tie-break by hash, and
taking a row while an equal bound was unopened.

## Limits

- A nearest search cannot pause, so the nearest 10,000 hold the loop for over 2 ms.
- Distinct positions within a micrometre, or two parts in a million, of the Nth distance are all measured. A pile on
  one exact coordinate is cheap; one smeared that finely costs its size.
- Each range and each layer that a nearest search opens adds to it: about 0.35 µs when warm, and 4 for a cold layer.

# Counts by cell

## The problem

Every count sent each id to the caller: 190 ms for a million items, and a map could only fetch the items. The trees already have subtotals and boxes, but sums are wrong
in two ways. Ranges are read at different moments, so a mover is missed or met twice. And between its arrival and its departure an item really has two rows, for any time after a failure.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Sums, corrected by notes | A note has neither the old row's fields nor its version, an update in place leaves none, and the new range never learns that a departure is done. |
| Sums of the rows up to the homes' settled version, and names of the newer | For a newer row, nothing says whether its older one is in some sum. |
| Count as of a watermark that the control range publishes | There is none. It would lag by seconds, so a caller would miss its own writes or wait, and one range could stop it everywhere. |
| Names, binned in the client | Exact, and as available as a search. Kept for few items, and for whenever the next one fails. |
| Sums, and undo the history back to one closed time | Chosen. A server only adds to each sum its range's last record time. |

`GridCount` has the steps. A move that spans the closed time shows as a departure without an arrival, but only once it has ended. So the count waits for the homes to settle what they had logged.

The price is that a large count starts the recording of its layers, and takes five rounds, or more under writes. That is why an estimate comes first, so that small counts pay neither, and why `count(search)` still reads names.

## Figures

Medians in ms over a million items, set up as in docs/tiles.md. The machine was busy, and each column is one run, so a difference of a third means little.

| | First version | Second | First, 4,700 moves/s | Second, 4,800 moves/s |
|---|---|---|---|---|
| Tile of zoom 4 | 10.6 | 8.7 | 18 | 26 |
| With a condition | 34 | 15 | 40 | 56 |
| Tile of zoom 8 | 17 | 15, later 12 | 43 | 34, later 29 |
| Grid of zoom 13 | 17 | 15 | 32 | 32 |
| Grid of zoom 16, a reply of 1.1 MB | 53 | 51 | 71 | 90 |
| Counting names | 185 | 194 | 234 | 213 |

Every count of the whole city was exactly 1,000,000, or 690,000 with the condition, with movers too.

The second version has four changes, which were not timed apart: no covering is computed for each range and request, the estimate starts with two requests in place of twelve, a block
in one cell whose rows mostly match is not decoded, and homes log their finished changes when asked. Under writes it is no quicker, and may be slower.

The aim was 10 ms for a tile over a million items. It is met only with few cells and no writes. The work alone is far less, so the rounds and the wait for writes should be next: counts that
overlap could share their rounds, as watches do, and a home could say what is done without logging it.

### Through a gateway

A million items in one city, on three servers and a gateway that share 8 cores of a busy machine, with one HTTP caller. The times are the median and the 99th percentile, in ms.

| Call | Items | Reply | No writes | 4,800 moves a second |
|---|---|---|---|---|
| Tile of zoom 4 | 1,000,000 | 105 bytes | 8.7, 15 | 26, 64 |
| The same with `where=battery>30` | 690,000 | 105 bytes | 15, 24 | 56, 85 |
| Tile of zoom 8 | 486,000 | 2.7 kB | 12, 19 | 29, 69 |
| Tile of zoom 12 | 70,000 | 16 kB | 9.6, 20 | 34, 79 |
| Tile of zoom 17 | 119 | 4.2 kB | 4.4, 9.3 | 2.9, 7.4 |
| Grid of zoom 13 | 1,000,000 | 25 kB | 15, 23 | 32, 66 |
| `/v1/count` of the same box | 1,000,000 | | 194, 202 | 213, 261 |

Under writes, a large count also waits for those that were under way when it began.

## Traps

- A home logs "done" with its next write, or after a quiet second. So a count just after a lone write would wait that second. `log_done` asks for the entry at once.
- A sum cannot be cut as a page of rows can. A page therefore finds its last key over all layers before it counts, and the client discards a sum that overlaps one that it has.
- The projection can round a latitude across a tile's edge, and server and client must agree where a record is undone. So the edges decide, computed with `StrictMath`.

## On real processes

A second model tried to make it miscount, on four servers with `range.max-items=4000`. 60,000 items moved about 900 times a second: in a city, across the antimeridian, around each pole, and between all four.
Nine grids, each with a known total, were asked in turn for four minutes. Meanwhile two servers were killed, and servers were paused a dozen times or more, for 0.6 to 7 s, and ranges split.

All 3,936 grids were right, and none failed. 3,926 came from sums, with 53,970 records undone and 20,969 second rows left out, so the corrections were needed and used.
At rest, 269 grids and tiles at the poles and the antimeridian agreed with the items binned by another program.

## In MapLibre

The manual's snippet had no record of ever being run. We ran it with only the port changed: maplibre-gl 6.24.0, an empty style, headless Chromium 156 with software WebGL, and a page of another origin.
Behind `meander gateway --cors-origin` were three servers with 50,000 items, spread normally around Berlin. The points are those of `queryRenderedFeatures` in 1000 by 700 pixels.

| Zoom | Items in view, by the imported file | Rendered |
|---|---|---|
| 0, 4, 8, 9.5 | 50,000 | 1, 4, 149 and 498 points, whose counts add up to 50,000 each time |
| 14, 16.5, 18 | 1,934, 61, 4 | All of those, once each, and 23, 2 and 1 from outside, since a circle counts if it reaches into the view |

Single items had the right field, and lay within 0.25 m of their places. A screenshot at zoom 9.5 shows the cloud with larger dots in the middle, and no seam. A page of an origin that was not named got "Failed to fetch" and drew nothing.
The product needed no change. The manual now says that the map must have loaded first.

The first try drew nothing, through our own file server: MapLibre asks for its worker with `?v=6.24.0` after the name.
`LiveMapTest` now runs the snippet out of the manual, on 3,000 items.

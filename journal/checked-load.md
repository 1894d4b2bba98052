# Checking answers under load without holding the data

## The problem

A figure counts only if its answers were checked, and the bench has to hold 200 million items over 40 machines that do not talk
to each other. The check must be sound while writes overlap queries, and must not be what the latency measures.

## Options

The first three were set aside on paper.

| Option | Why not |
|---|---|
| Each machine keeps every item | 16 bytes of position alone is 3.2 GB a machine, and it still cannot know other machines' writes. |
| Each machine keeps and checks only its own fortieth | A lost item is noticed by one checked query in forty. |
| Check during the run, against a live index | Its objects survive young collections, and those pauses read as the store's p99. A write's outcome is often not known yet. |
| **Compute the data, log the writes, judge afterwards** | Chosen. |

Items are numbered tile by tile over one table of weights that all cities share. A number gives a position by binary search, and a
circle gives a few runs of numbers, so no generated item is stored. Only bikes move, each written by one shard, so every shard can
vouch for 90% of the data and for its own writes. Writes go into large `long` arrays, 48 bytes each, and a checked answer shrinks
to 12 bytes an item. The verdict uses only the times of sending and acknowledgement, not the store's versions or cells.

The price: a wrong answer is reported when the run ends, not when it happens, and moves touch a tenth of the ids.

## Figures

One thread, as shard 3 of 40, on a shared machine. The mean answer is over 6,000 queries, so it is good to about 15 items.

| Items | Cities | ns to draw an operation | ns to make an item | Mean answer |
|---|---|---|---|---|
| 1 million | 2 | 705 (cold) | 340 | 99 (127 over a live run of 31,000) |
| 5 million | 6 | 576 | 375 | 139 |
| 20 million | 18 | 465 | 237 | 126 |
| 200 million | 118 | 429 | 241 | 133 |

So drawing 400,000 operations a second takes a fifth of one core, whatever the size.

## Wrong guesses

- **A warm-up at the full rate.** Cold JVMs fell behind at once, and 5,128 of its 40,000 operations were refused. Ramping from a
  tenth, the next cold run at that rate had none.
- **Trusting the first trial of a search.** With a 3 s warm-up on restarted processes, 8,000 a second failed with 18,520 errors,
  and the bisection then crept up to 7,661 without another failure. The first trial no longer steers.
- **Leaving failures out of the latency, or timing them as they come.** Either lets an overloaded cluster improve its p99 by
  refusing. A failure now counts as the whole time-out. This one was caught on paper.

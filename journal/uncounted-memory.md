# All that a replica holds

## The problem

A range's size was that of its rows. Pieces of shapes and receipts of request keys can be ten times as much, and only a leader asked whether they fit. Testers kept clusters down with [18 MB of zones](bugs/a-split-copied-every-piece-at-once.md), [200,000 small shapes](bugs/pieces-beyond-memory-ended-a-start.md) and [one smaller server](bugs/keys-ended-a-smaller-server.md). Those folders had to start again with their old heaps.

## Pieces

| Option | Verdict |
|---|---|
| Count them, and go on loading a range's pieces whole | It ends the crashes. But a put needs the older pieces of its name, so puts all over a city would still load ranges in turn. |
| Let new shapes pass unread, as the items of an import do | It does nothing for changes, and versions arrive out of order. |
| Keep each piece's name and leaves, as an object | About 200 bytes against 1,300, which only moves the cliff. |
| Keep a hash of the name, the leaves and the size, in one array | **Chosen.** About 60 bytes. It tells which pieces a put, a lookup or a cut needs, so one kind of read serves all three. |

Three servers of 200 MB on four shared cores, without the optimizing compiler, took small shapes all over a city. These are puts a second, for each ten seconds of one run:

| 0.7.0 | 3,800, 3,200, 200, and then two servers ended at 73,000 shapes |
|---|---|
| Now | 3,150, 2,950, 2,450, 3,250, 2,750, 2,500, 2,300, to 195,000 shapes. Changes of old shapes then went at 1,300. |

A lookup in a range that lacks pieces scans that array. An index of intervals was not built.

## Splitting by them

Counting pieces in a range's size is not safe by itself. Shapes that overlap are copied into both halves, so such a range would split without end. The same holds for the receipts of one busy item. So a range that is mostly pieces or receipts is only halved, and only if that copies at most a quarter of the pieces, or leaves a quarter of the receipts on each side. The planner does not wait for such a split.

## Receipts

Having the fullest replica decide does not bound a server that catches up, is given more homes, or starts on an old folder. So followers may leave receipts on the disk. Doing that always would save their memory, but put a read into every failover. Servers report a share and not bytes, and only past a half, so ordinary batches are as they were.

## The cost to the main job

It has neither pieces nor receipts. An entry gains a few tests of fields, a checkpoint one number for each range with notes, and each server counts its notes five times a second.

`ApplyBenchmark` with a million items, on a busy machine, in turns, gave these µs for a move on the ground. The home's part, which this work does not touch, varied as much, and the ratio of the two stayed at 1.9 to 2.0 for single steps.

| Steps in an entry | 0.7.0 | Now |
|---|---|---|
| 1 | 5.2, 5.0, 5.8 | 4.9, 5.6, 6.1 |
| 16 | 3.7, 3.9, 3.9 | 3.4, 4.2, 4.7 |

Three real servers on four shared cores took the peak mix at 6,000 a second, with 200,000 items. They used 484 µs of CPU an operation on 0.7.0. A build with this work, and other fixes of the same release, used 488 and 479. That is few and short runs, so it rules out only a large cost.

## What is left

- A drop, and a recovery's rebuild, still need all pieces of a range in memory, and a range of shapes that overlap has no limit of size.
- All pieces that reach a range's start lie at one key, as all receipts of a home do. A copy of the range reads that key again for each few megabytes.
- A home's split and a new leader's index still work through all its receipts on the loop. Splits keep those near `range.max-bytes`, unless they are of one item.

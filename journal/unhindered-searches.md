# No search waits for a merge or a move

## The problem

Two of five stadium runs on one coordinate had failed queries, 5,235 and 13,249. Both began within 2 s of the last run's
leftover pieces merging under the new crowd. A merge threw away both indexes and read the range from disk, on the grounds
that only cold ranges merge. But "cold" was up to 0.3 of the split limit, which is thousands of searches a second.

## Proof

Three servers on three cores held 300,000 items and a pile of 50,000, cut up by a low `range.hot-writes`. Then only searches ran, 12,000
a second and half of them at the pile, until the pieces merged (`range.hot-read-ms=100000`, `merge.after-ms=45000`). One run each.

| | Merges | Failed queries | p99 by the second, before and during them |
|---|---|---|---|
| f69473f | 39 | 23,862, all in the 5 s after the largest wave | 7-56 ms, then time-outs |
| c53d5f3 | 111 | 0 | 1-19 ms, then 2-10 ms |

The old run also failed in its first 8 s, after 92 earlier merges and with a cold load generator; we did not tell those two causes apart.
In the simulator, with a disk that takes 700 ms to read a range, the slowest search across a merge took 780-830 ms. It now takes
under 10 (`UnhinderedSearchTest`).

## What we chose

| Wait | Options | Choice |
|---|---|---|
| Reading the merged range | Serve from both old indexes during the read, or join them | Join: one tree is grafted beside the other. Serving from both would still stall writes, and so leases. |
| The same name on both sides, in mid-move | Always tell clients to look for repeats, or compare hashes | Compare, with a table of the smaller side. The flag would have lasted until the next restart. |
| Which notes are complete | Start afresh, or merge the two records | Merge. Afresh, every search over several servers would scan 30 s of notes. |
| The right range answered nothing from its freeze to the merge | Shorten the freeze, or answer through it | Answer, while the *left* replica on the same server holds a lease too and has not come to the merge. The merged range's writes wait for that lease. |
| A new replica got its lease before its rows were loaded | | It asks only afterwards. The old lease's term used to hide this. |
| A move waited a whole term for the old replica's lease | | The replica gives it back. A move of a small range now fits in 250 ms in the simulator. |

`sim/mutate` takes out both new rules: `lease-returned` is caught in 69 of 200 seeds, and `freeze-reads` by its scenario.

The quicker moves broke the simulator's routing check, which samples who holds what four times a second and did not read
the hints in fetch replies. It reads them now.

## Left

- A merge with one side evicted still reads from disk.
- A split copies the range's notes in one step on the loop. We did not slice it.

# Anchors: a short move in one commit

**Built, faster in three cases of four, and not in the product.** The code is commit f65bc34, a side branch of 9ec8ef7. It halves the median write and saves 9% of the CPU
on the mix at thin load, where the aim was 50%. While it was being built, drops, exports and cold ground were redesigned on an assumption that it breaks.

## The problem

Every write commits twice, at its home and on the ground. [Waking up less](write-cost.md) did not halve a write's cost, and we concluded that only fewer commits could.

## The protocol

A home may **lend** an item to an **anchor**: a ground row with the item's cell, version and receipts, which stays at the key where it was made. A client sends a put or a patch straight to the
range of its new position. If that range has the anchor and owns both keys, one entry judges the write and moves the item. Otherwise it answers "ask the home", without logging.

For any other write the home **recalls** the item. The anchor is sealed, the home adopts its row, receipts and floor, and the change ends by dropping the anchor. So a move across ranges takes four commits where it took three.
Items with a deadline are never lent, and a patch without a position always recalls.

The client keeps, for each layer, a fading share *p* of writes that stayed in one range. Then *p*² of them save a commit, *p*(1−*p*) pay for a recall, and 1−*p*² waste a call, which we put at a fifth of a commit.
That breaks even at 0.62, so from 0.65 the client tries the ground first and asks homes to lend. No other threshold was measured.

## Figures

An otherwise idle virtual machine of 32 cores. Each run has a new cluster, 9ec8ef7 and the branch take turns, and every cell shows its three runs of 8 s in order. CPU is in µs for each operation, over all servers, without their compilers.
Segments are TCP's, over the whole machine. The fleet makes only moves of up to 100 m. No checked answer was wrong.

| | | CPU | Write p50, ms | Write p99, ms | Segments | Took one commit |
|---|---|---|---|---|---|---|
| 24 servers, the mix at 22,800 a second | off | 495, 475, 499 | 6.1, 5.2, 5.5 | 25, 13, 13 | 5.0, 5.2, 5.2 | |
| | on | **450, 442, 457** | **3.2, 2.8, 3.1** | 12, 11, 12 | 4.7, 4.8, 4.7 | 62 to 64% |
| 24 servers, the fleet at 22,800 | off | 579, 617, 614 | 14, 8.4, 8.4 | 51, 17, 17 | 7.2, 8.7, 8.9 | |
| | on | **477, 522, 480** | **4.0, 4.0, 3.9** | 14, 15, 16 | 5.6, 6.1, 5.9 | not counted |
| 3 servers, the fleet at 70,000 | off | 62, 65, 70 | 10, 10, 12 | 57, 27, 32 | 0.60, 0.66, 0.61 | |
| | on | **60, 58, 61** | **4.9, 4.8, 5.5** | 22, 23, 27 | 0.86, 0.88, 0.82 | 94 to 97% |
| 3 servers, the mix at 180,000 | off | 56, 56, 64 | 50, 16, 25 | 436, 49, 147 | 0.46, 0.59, 0.55 | |
| | on | 60, 59, 64 | 13, 14, 24 | 80, 95, 248 | 0.59, 0.60, 0.58 | 54 to 63% |

The last case shows no gain, and perhaps a loss of 6% in CPU. Its share of single commits was still rising towards 64%. Its first run without anchors had 172,481 calls refused as overloaded, which flatters that run's CPU and segments; no other run had an error.

**Memory.** By its layout an anchor takes about 120 bytes a copy. With 200,000 bikes among 2 million items, three heaps held 1,972, 1,953 and 1,970 MB without anchors, and 1,970, 1,978 and 2,066 with them. Nothing reclaims the anchor of an item that has stopped moving.

The command is `bench/measure steady`, on the branch. The shares were counted by e70db77, which only adds a tally.

| Case | Settings |
|---|---|
| 24 servers, the mix | `SERVERS=24 ITEMS=1000000 LAYERS=77,15,3,5 WARMUP=34 RATES="0 22800"`. Bikes are 3% of the items, not 10%, so that nearly all have moved by the end of the warm-up. |
| 24 servers, the fleet | `SERVERS=24 ITEMS=1000000 RATES="22800 22800"`, at 28539ed |
| 3 servers | `SERVER_CORES=0-17 LOAD_CORES=18-31 MEANDER_SERVER_OPTS=-Xmx8g CLIENTS=1 WARMUP=12 RATES="70000 180000"` |

### Wrong guesses

- **That cost follows commits.** A fleet loses half of its commits and a fifth of its CPU. Without anchors, 22,800 writes a second cost 24 servers 14 cores, and the mix, with a fifth of those writes, 11. So we think that servers pay mostly for each
  batch, and a pulse with fewer entries is still a pulse. We did not profile it.
- **That the mix was in its steady state after the fleet.** Our first runs of it on 24 servers showed nothing: 545, 570 and 549 µs without anchors, and 539, 571 and 547 with them. They had 14 s of warm-up and no tally. When we added one on three servers, the mix began at
  a third of single commits. A client that has not learned yet sends its writes home, which recalls the items, and we think that the benchmark's undoing of the fleet's moves did that in bulk.

## Why it is not in the product

Each of these rests on a home giving out every version of its items, or on rows being found by key. We found the first three by reading, and built no remedy.

| | With anchors | What it would take |
|---|---|---|
| A drop erases items up to each home's cut | An item that an anchor moves after the cut stays on the ground, while its home forgets it | Erasing by the lending version, anchors included, and a new argument for writes that race with the cut |
| An export reads the ground up to the homes' baseline, then what the homes say has changed | An item that an anchor moves in between is in neither, so a backup omits it | Looking up every lent item, which is slow for a fleet |
| Cold ground is read by the page | A write knows its item's name, and not its anchor's key | The leader names the anchor's key in the entry, and replicas read up to three pages |
| A recovery lists the items that were set back, from their homes' versions | A home does not know of local writes, so their loss goes unlisted | We see none |

That is three changes of protocol, beside 1,300 lines of a second write path, for a tenth of the CPU. It is worth taking up where the wait matters more than the cost, or where most writes are reports of positions.

## How far it was checked

On the branch, 2,000 seeds passed, with 137,190 local writes, 87,680 recalls and 262 disasters. Its `sim/mutate` has the protocol's 22 rules and one more, and all 23 were caught: 13 by seeds, and 10 by `AnchorTest`.
One of those 10, that only a whole change makes an anchor, had survived 300 seeds; the other nine were not tried on seeds. The whole test suite and `meander check` were not run there.

Building it showed three things that the design lacked:

- A home answers a get from a pending change that has arrived. For a lent item that change may be out of date. This is the 23rd rule.
- A recovery must seal every anchor before it reads, and let an anchor speak for its home. A lending step that comes after the seal can still make an open anchor; that race is not closed.
- A recall looked like an arrival, and a recovery "rescued" an item from one (seed 1167).

## The model that stays

`MoveModelTest` checks the protocol that ships, without anchors: see [testing](../docs/testing.md#the-model-of-a-move). Queries, retries and a deposed leader are explored in three separate searches, which keeps it to 4 s.

## The size of the model

| Keys, writes | States with a query | With a chase from an old note | With retries | With a deposed leader | Time |
|---|---|---|---|---|---|
| 2, 2 (the default) | 7,608 | 4,670 | 21,357 | 9,506 | 4 s |
| 3, 3 | 348,811 | 176,931 | 946,884 | 207,486 | 35 s |

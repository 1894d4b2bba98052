# Sending writes at their server's pace

## The problem

Bulk writes into hot ground kept a few one-core servers saturated, and their ranges changing leaders, for as long as we watched. One
refused about 15,000 resent writes a second ([scale.md](scale.md#not-solved)). The slower a server was, the more it was sent:

- A home sent a range all the steps that it had, and all again after a change of leader. Raft's messages waited behind them.
- A client sent every refused write again on a timer, however few were being saved.

## The choice

The changes are 89519be and 0ce64c3. No notes or figures were kept from their making. The comparison of options is by reasoning
afterwards, and all figures were measured again.

| Option | |
|---|---|
| A pace for each range, and bursts for a slow server ([slow-ground.md](slow-ground.md), [saturated-surge.md](saturated-surge.md)) | What cbaabe8 had. It bounds the calls, but not their bytes. |
| Refuse at the ground | A step has cost its reading by then, and it is already in its home's log, so it must come again. |
| **A window for each link** (`LinkWindow`) | Kept. A server may leave unread at another 2 MiB divided by the number of servers, and at least 8 KiB. A link keeps its order, so the reply to a ping shows what has been read. |
| A longer wait before a resend | The load still grows with the number of writes that wait. |
| **Resends earned by saves** (`Resends`) | Kept. Each write that a server saves lets two refused ones go. While it saves none, eight go after 25 ms, doubling to 400. |

The first version credited only the server that had refused a write. After that server's death the writes trickled out, and expired on a healthy cluster.
Since 0ce64c3 a save by the next leader counts too.

## In the simulator

`StormScenarioTest`, with its assertions turned into prints: 20 loaders keep a batch of 4,000 each in flight to one range, whose servers
can store about 5,000 a second.

| | cbaabe8 | 0ce64c3 |
|---|---|---|
| Items stored after 5 s | 0 | 25,061 |
| After 9 s | 28,222 | 48,875 |
| Steps sent by then | 165,154 | 55,147 |
| Writes that clients sent by then, for 80,000 | 8,911,833 | 159,721 |
| Elections by then | 2 | 0 |
| After 20 s | stopped at 10 s, as it took too long to simulate | 110,976 stored, no election |

## On real processes

Six servers, with `range.hot-writes`, `range.max-items` and `range.max-bytes` set too high to split. The three that held the ground were
stopped for 40 ms of every 50. Twenty clients each kept a batch of 4,000 new items at one point in flight for 20 s, and rested 0.2 s after a batch of which
nothing was saved. All shared three cores. Three runs each, by turns, with a throwaway program:

| | cbaabe8 | 0ce64c3 |
|---|---|---|
| `writes_overloaded`, thousands | 1,016, 1,164, 1,180 | 102, 114, 108 |
| `writes_refused`, thousands | 1,735, 2,209, 2,106 | 241, 284, 258 |
| Writes left in doubt, thousands | 26, 38, 54 | 15, 27, 20 |
| Writes saved, thousands | 123, 92, 68 | 76, 83, 71 |
| Elections, in all ranges | 61, 41, 49 | 62, 53, 48 |

**The refusals fell tenfold, but no more was saved, and in two runs less.** Elections did not fall either. The counter includes the planner's
handovers, and it made 16 to 51 moves in each run, so these runs say little about leaders. A resend costs these servers far less than it
cost the one-core machines, where the run has not been repeated.

A first pair of runs stopped the servers for 90 ms of every 97. The old code saved 30,000 writes and the new code none. They do not compare, since
the old cluster's ground had split into seven ranges during the warm-up.

## Left

- **A home admits more than its ground can finish within the timeout.** Of the simulated run's 196,000 writes, 80,161 were reported saved, 43,595
  refused and 72,244 left in doubt.
- The client's line of resends is by server, so a batch for sound ground can wait behind one for swamped ground.

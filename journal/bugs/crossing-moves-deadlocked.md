# Moves in both directions deadlocked, and a dead range had a sound one's writes refused

## Found by

Two models testing the main job at high rates on quiet cores. On starved ones it had never shown.

## How it showed

Items moved both ways between two ranges, 7,000 times a second. After a pause of 1.1 s of one server, up to 68,000 writes failed, for up to 18 s, while no step was on its way to the ground.
The stadium met it with no fault, since its crowd moves about between the pieces of its ground. That is very likely the run that [failed 11,174 calls](../release-runs.md).

Likewise, moves out of a range without a majority had up to two thirds of their destination's own writes refused as overloaded.

## Cause

A write took a place in its destination's window, and kept it while it waited in the line of its origin's, or of its home's. Two windows could each fill with writes that waited for the other. Only a logged write gave its places up after a second.

No test could see it. The simulator's seeds have a dozen writers and a window has at least 32 places. The tests of overload keep their moves within one range.

## Fix

A write takes all its places at one instant, and has none before (`Places`). The package `home.admission` has the rules.

| Way | Verdict |
|---|---|
| Take the windows in the order of their keys | It ends the cycle, except across a split. But a dead range's waiters still fill a sound window: 273 writes failed with it. |
| Give up all places before each wait, and join the next line at its end | Two full windows seldom have a free place at one instant, so a write goes back and forth until its deadline. |
| Keep a turn: pass each line once, and then enter all, with room or not | A turn that takes no place costs nothing. So a full range's whole line would drain into its home's, and come back as one lump that no window bounds. By reasoning only. |
| Wait in all lines at once | The head of a sound range's line would wait for a dead one. |
| **One line at a time, by age, with a margin** | Built. A write whose turn has come enters the other windows if no older write waits there, up to 32 beyond their size for each line that it has stood in. |

Three more things came with it:

- **A line's lateness is its own.** The rank goes by a write's age, but the verdict of overload by its time in this line. Otherwise the backlog of a range that has come back would make its neighbours shed.
- **A move leaves its destination's window once it has arrived.** Without that, the thousand moves that had been logged as their origin died still held the destination's places for a second.
- **A split's pieces start with their parent's size,** where they had begun at 32, and late at once. A write that no longer waits uses up no turn.

We had expected a write that needs two overloaded windows to be saved as often as one that needs either. In the model it is 43% against 65%: each line sheds by itself, so the chances multiply. That is a share and not starvation, and we left it.

The first two scenarios that we wrote passed on the old code. One slowed a disk, which a quorum goes around. The other asked only that no write fail, and a batch outwaits a deadlock of 3.7 s.

## Cost

A write that finds room costs what it did, and one small object. A line is a heap, and is looked through once a tick.

The stadium ran on a quiet machine, among 24 servers with 32,000 writes a second in one cell, in turns with 0.7.0. The build was 3dffbd65.

| | 0.7.0, three runs | This, ten runs in a row |
|---|---|---|
| Failed calls | 0, 0, 0 | 0 in each |
| Write p50, ms | 89 (spoilt by the host), 47, 41 | 43 to 63 |
| Write p99, ms | 432, 549, 537 | 291 to 819 |
| Server µs an operation | 379 to 388 | 374 to 404 |
| Query p99, ms | 9.2, 4.3, 3.8 | 4.1 to 5.0 |

So the fix has cost nothing that these runs can show, and inheriting the window has gained nothing either. Since 0.7.0 failed no call here, they do not prove that the deadlock was its failed run.
The two scripted cases do show the difference on real processes. 0.7.0 failed 44,958 of 224,000 crossing moves, and 169 writes beside a dead range. This build failed none.

## Test

`CrossingMovesScenarioTest` fails in both its cases without the fix. `PlacesTest` has the rules in front of model queues.

# Reads at three times capacity

The aim: offered three times what they can do, servers and clients keep 90% of their capacity, in items as well as in calls. The simulator said that they did.
Real processes kept a third to two thirds, and a fresh client could fall into that state at half of capacity and stay there.

All runs are on virtual machines of 8 cores: servers on four, one `bench --queries-only` client on the other four, 3 million items. With one server, its two busy query threads
are the limit, at 45,000 to 60,000 a second by machine. With three, the client is, at 65,000 to 105,000. Each figure is one run of 6 s, and figures in one row are from one machine.

## What went wrong

**The client's collector promoted every answer.** Its pauses were 100 to 400 ms and its heap grew to 4 GB, yet a full collection left 100 MB. A call that is alive at a collection
can be moved to the old generation. Its future is later completed with an answer of 20 KB, and until the old generation is collected, that dead future keeps the answer alive.
Those answers overflow the survivor space, so the next calls are promoted at once. The state is stable whenever a call lives about as long as the gap between two collections.
We found no way to cut the reference, since the future is the caller's. So calls must be short-lived, even in an overload. These machines make it worse than most: the first
touch of a megabyte costs them about 5 ms of CPU, which was four fifths of the pauses. Except for the cold starts, later runs touch a heap of 2 GB beforehand.

**A server slept while its client starved.** A read whose link was full was retried after an eighth of its wait, so up to 125 ms later, and all such reads were queued again each time.
Query threads were half idle in the collapse.

**Refusals emptied lanes,** and each emptied lane was granted a new burst of 500 ms. Clients had all their 16,384 reads at the servers.

**Large answers were refused first.** They are half of the mix's items.

## What was tried

Offered 150,000 or 160,000 a second. Calls answered a second, and millions of items.

| Change | One server | Three servers | Verdict |
|---|---|---|---|
| New reads pass those that have waited 50 ms in the client | 23,000 → 22,000 | 37,000 → 47,000, 61,000 | No cure: the backlog was at the servers. **Kept** for cold starts, below. |
| Full links are watched every 0.5 ms, and their reads keep their order (`FullLinks`) | 27,000 | 51,000 | **Kept.** Little alone, on an untouched heap. |
| The same, heap touched: the base for the next rows | 39,000; 5.1 | 71,000; 9.6 | |
| The server refuses after 10 ms, with bursts of 100 | 50,000, 61,000; 3.6, 4.8 | 71,000 | Calls, but not items. A burst of 100 ms would not cover a failure. |
| At most 256 reads of a thread at the servers | 57,000; 6.8 | 90,000; 12.2 | |
| At most 1,024 | | 103,000; 13.9 | **Kept** (`ReadWindow`) |
| Large answers are refused only when pages are late | 49,000; 6.4 | | **Kept.** 131 items an answer, as in calm. |
| One overload for all lanes, and a wait of 25 ms in it, on two machines | 35,000, 37,000 | No change | **Kept**, with the next two, but at 50 ms |
| And 16 reads started in a pass, not 128 | 38,000, 46,000 | No change | **Kept** |
| And 1.25 attempts for a success, not 2 | 48,000, 56,000 | No change | **Kept** for reads. Writes took 1.3 s to get going again with it, and keep 2. |
| The client refuses after 2 ms, not 20 | | 81,000 → 96,000 | The window does as much |

We had expected fewer starts in a pass to be enough for a client that is itself the limit, since it reads all its replies between passes. It was not.

The first window counted every unanswered read of a server that had not stalled. With answers that take seconds it sent in bursts, took the gaps for silence, and asked twice as often.
It also let one slow range hold the whole window. Now a read counts for 50 to 100 ms only, so the window never holds a thread below about 10,000 reads a second.

With the window in place, a wait of 100 ms gave one server 79% to 89% of its capacity, and 25 ms gave 91% to 108%. The longer wait carries more queries through a failure, so it is 50 ms.

## Result

| Machine | Servers | The most answered at lower rates (items, millions) | Offered about three times that | Items then, millions |
|---|---|---|---|---|
| A | 1 | 55,900 (7.4) | 54,000, 50,400, 54,900 | 7.1, 6.6, 7.3 |
| B | 1 | 50,100 (6.5) | 46,200, 47,900, 41,300 | 6.1, 6.2, 5.3 |
| C | 3 | 90,100 (11.9), the most tried | 111,200, 85,400, 95,000 | 14.7, 11.1, 12.5 |

Eight runs of nine keep 90% of the calls, and the other 82%. On a slower machine with three servers, and the wait at 25 ms, the collector still took a quarter of the client's time, and it kept 81% and 92%.

With eight busy loops on the four cores of three servers, for 15 s of the mix at 40,000 a second, query p50 rose from 0.7 ms to 2-39 ms, 19,918 calls were refused, and no server logged a lost leader (one run).

## Starting cold

A client that is sent half of its capacity from its first second can still fail calls on four cores. For about seven seconds a call costs 90 to 140 µs in place of 30.

| 35,000 a second, heap touched, two runs each | Refused | Query p99, ms | Client µs |
|---|---|---|---|
| The usual inlining | 15,815, 30,776 | | 109, 112 |
| **Less inlining, as servers have** | 0, 0 | 2,600, 3,400 | 83, 92 |
| The first compiler alone | 0, 0 | 8.3, 8.4 | 67, 67 |

So what is slow is the code that gathers profiles while it waits for the second compiler. The first alone would halve a warm client's capacity. JDK 25 can keep profiles in an ahead-of-time cache, which needs a
training run for each build and was not tried. Every command now inlines less; a program that uses the library chooses its own flags. Of nine starts after that, on untouched heaps, six failed no call and three refused 9% to 16% of the first 6 s.
Before it, two of eight had passed, at rates a tenth higher.

Letting new reads pass the backlog cut the collector's pauses from 0.7-1.1 s to 0.4 on one machine, where both runs then failed no call; without it, two of four did. On another, offered more than half, it changed no refusals.

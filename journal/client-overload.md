# A client under overload

## The problem

One client, offered more than its thread could do, did less than it could have, and calls ended long after their timeout.
Calls from other threads went into the loop's own queue, which has no bound, and the loop started all of them before it read
a reply. Unread replies then made it worse in three ways: servers refused with "earlier answers have not been read", pages came too late
for their window of notes and were fetched again, and healthy servers looked silent. The timeout began only when a call started,
and began again with each step of a `get` or round of a search.

## Choice

| Option | Why not, or why |
|---|---|
| A lower `maxReads` | The right number depends on the round trip and the answers' size, and the excess would still be refused on the busy thread. |
| Refuse any call that would wait over some milliseconds | A program that starts 10,000 searches in a loop is within the documented bounds, and would lose most of them. |
| Start 128 reads a pass, and read every socket in between | **Kept.** Work in flight then follows from what the thread finishes, with nothing to tune, and the rest waits in `Intake` at no cost. |

Only the last was built. The queue is long for a caller that keeps to the bounds. One that overruns them has shown that it will not slow down, so it gets
a queue of 20 ms until a second passes with no refusal. Reads and writes queue apart, so an import cannot starve searches.

`meander bench --rate R --clients 1 --timeout 2 --warmup 12 --duration 8`, a million items, one run each. Three servers and the load shared
four cores of a busy machine.

| Offered a second | Commit | Done a second | Items a second | Longest query | Writes refused / in doubt |
|---|---|---|---|---|---|
| 60,000 | f69473f | 29,900 | 1.9 million | 5.4 s | 10,155 / 0 |
| | eb31642 | 56,900 | 5.5 million | within the timeout | 13 / 0 |
| 120,000 | f69473f | 34,900 | 1.4 million | 8.2 s | 15,027 / 16,290 |
| | eb31642 | 57,400 | 4.2 million | within the timeout | 0 / 0 |

At 120,000 the writes all get through and take a larger share of the thread, so fewer queries do.

`OverloadTest` does this in virtual time. Its first version failed with the fix in place, because starting a call cost it no time, so the
whole queue started at once. The pacing does rest on that cost: when servers stall, up to `maxReads` still get under way.

## Retries that multiplied the load

Hedges and retries after `overloaded` had budgets already. Reading each path that sends again found five that had none, or the wrong one.

| Path | Before | Now |
|---|---|---|
| No replica has a lease, as happens to saturated servers | Each waiting read asked all three every 100 ms: some 130 requests in 4 s | One refusal each, and 100 rounds a second for the range |
| A home has no leader | All its waiting writes went to all three replicas every 50 ms | One write looks |
| A batch is refused as overloaded | Sent whole again every 25 ms | The wait doubles to 400 ms |
| Hedges of pages | One budget by count. Pages are a few percent of requests and most of the bytes, so all could be hedged. | A budget of their own |
| A range refuses most reads | Each was still sent, and on a small server a refusal's packets cost nearly what an answer's do | `Throttle` sends twice as many as succeed |

The figures before are worked out from the code; the bounds now are held by `OverloadTest`, except for pages. A throttle that went by counts alone
would turn a server's pause of 100 ms into a second of failures. So it waits for 0.5 s of refusals, and ends when they do. It has not been measured on
real machines.

What is left without a budget: reads that wait on a server which has been silent for 200 ms each go to one other, as they must for a frozen server.

## A call that ends late

A call once ended 0.6 s past its timeout of 10 s ([outside-check.md](outside-check.md)). We repeated that run on f133400: one client, 600,000 puts, deletes,
gets and searches a second for 8 s, three frozen servers, three cores and a heap of 2 GB.

| Timeout | `maxWrites` | Latest call, past its timeout |
|---|---|---|
| 10 s | 500,000 | 0.05 to 0.07 s in three runs; 0.03 s with only 1,000 ids |
| 3 s | 500,000 | 0.7 to 2.4 s in eight runs |
| 3 s | 50,000 | 0.11 to 0.24 s in three runs |

It can still happen. No deadline is missed by the logic: a timeout is a task of the client's thread, and samples of that thread showed it failing
one write after another, between the collector's pauses of up to 0.55 s. With 10 s most writes are refused at 4 s, as unavailable, so
few are left to expire. The original run kept no log of pauses, but one such pause would explain it. ZGC was no cure: 0.09 s late with 10 s and
a 4 GB heap, and 4.8 s late with 3 s and 2 GB.

No part of the expiry stood out in a profile. A timer on another thread would take its share of the same pauses, and cannot know whether a write is in
doubt. So [the manual](../docs/client.md#when-the-client-is-overloaded) states the bound. Such a flood is
[now refused early](bugs/floods-end-past-their-timeout.md).

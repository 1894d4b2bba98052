# A slow ground range must cost only its own writers

## The problem

On 154 servers a crowd swamped a few ground ranges, and writes all over the world were refused ([scale.md](scale.md)). Homes are
spread by hash, so every server holds some of the crowd's writes, and they filled the limit that all ground shares.

`IsolationScenarioTest` reproduced that, and showed something worse. After any failure a home sent its whole backlog again, 25 ms
later, to the next replica. And once a reply was 400 ms late, it asked the other replicas for a new leader on every tick. So the
slower a range was, the more it was sent.

## The choice

| Rule | Where |
|---|---|
| A write that ground has kept for 300 ms no longer counts against other ground. At most one more limit's worth is set aside. | `WriteService` |
| A range that is that late takes new writes only while the server has room for all that are pending. | `GroundTarget` |
| It takes none once one has waited 4 s, or 1 s if that one came after a reply that took as long. | `GroundPace` |
| Past 50 ms, calls are spaced by half the range's delay, so they get fewer and larger. | `GroundPace` |
| After a failure, steps stay at home until an empty request finds a leader. The pause between those grows to 500 ms. | `GroundTarget` |

The scenario sends 1,500 writes to a range in trouble and 150 elsewhere, over 15 s, with a limit of 100. Two seeds:

| | | Saved elsewhere | Requests to the range | Steps in them | Saved in the range |
|---|---|---|---|---|---|
| Syncs of 1.5 s | f69473f | 146, 134 | 1,913, 1,836 | 1,451, 1,374 | 1,262, 1,165 |
| | 487912f | 150, 150 | 157, 154 | 639, 616 | 543, 523 |
| No majority | f69473f | 133, 128 | 1,117, 1,116 | 45,720, 45,866 | 0 |
| | 487912f | 150, 150 | 79, 79 | 32, 36 | 0 |

The price is in the last column. A home cannot tell a range that is slow because of its queue from one that is slow whatever it
is sent, so the second kind has over half of its writes refused, where they used to be saved late.

## What was set aside, and what failed

- **A fixed share for each range.** One that lets a hot range ride out a failover is thousands of writes. Times 154 homes, that
  is minutes of backlog. Age bounds the backlog at any size of cluster.
- **Answering the quick writes of a request early.** A call has one reply, so the slow ones would have to be called in doubt and
  be sent again. A write still waits for any slow one that its client sent in the same request.
- The first version let a client's retries queue behind their own stuck changes without a limit, and they filled the room set aside.
- It also called a range unavailable if it had not been heard from lately, which is true of every new part of a split. Batches
  wait out `overloaded` but fail on `unavailable`, and a load of 100,000 items onto one coordinate did.
- The longest wait was 3 s at first. In `sim/simulate surge 1 36 5000 300 5`, losing two servers and then a zone failed 1,048 writes.
  Tracing the slow steps showed ordered hand-overs restarting the wait for a dead reader's lease, and homes spending 400 ms at a
  time on asking the dead server. With both cured and a wait of 4 s, none failed, and p99 in the worst second fell from 6.5 to 3.0 s.

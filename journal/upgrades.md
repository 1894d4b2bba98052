# Mixing releases

Three releases in a row had needed every process stopped at once. Relaxing the frame's version check would have been worse: Protocol
Buffers pass over unknown fields, so an old server would have answered a filtered search unfiltered, and applied a new log command as nothing.

## Where the cluster version lives

| Option | Verdict |
|---|---|
| In the control range's log, and adopted by each range with an entry of its own | Not built. It needs an entry in every idle range and rules for splits, merges, snapshots and a recovered control range, and it does not cover messages outside a log. |
| In the control range, and told in replies to reports | Not built. A server could get a new message from a peer before it got the news. |
| Carried by every message, log batch and checkpoint, like a Lamport clock | Chosen. Whatever holds something new also says so, and the reader looks at that first. It costs 3 bytes a message. |

The number only rises and only permits, so it needs no consensus: the control range's leader checks that every server has the version and
raises its own. A crash that forgets the rise is harmless, as nothing new is then on that disk. `upgrade` returns when every server reports a checkpoint with it.

The leader uses only reports made after the request. With the last known ones, a server that had just been stopped in order to go back would
have counted as new. So a report counts only if it names an answer that the leader gave after the request.

The switch is the operator's and not automatic, since it ends the way back.

## Finding unknown fields

| Option | Verdict |
|---|---|
| A list of needed features in each request | Not built. It is right only if every future author remembers it. |
| A written-out walk of each request and command | Not built. It goes stale with each new submessage. |
| Reflection on every message | Kept for naming the field, once one is suspected. |
| Parse while dropping unknown fields, and compare the message's size with the input's | Chosen. Any depth, nothing to keep up. |

CPU time of a parse, best of 12 rounds of 200,000: a query of three spans 193 ns before and 219 after; a home's entry of ten writes 747 and 833.
A query costs a server some 50,000 ns. An unknown *value* of an enum is not found this way, so a new one needs a new version like any field.

## What the first roll showed

`status --wait` passed 0.7 s before the restarted server called itself ready, and later passed for a server that one of its peers had never heard
from. It asked only for a confirmed disk. The next stop then left ranges whose majority needed a replica that was behind. A server now says
that it is catching up until each of its replicas has been level with its leader once and is a reader again (`CatchUp`). `/readyz` waits for the same, so
the StatefulSet can roll by itself. It is a notice and not a problem, because every start has it for a second or two.

Differing settings and a single zone are notices for a like reason: as problems they would have stopped the very roll that changes a setting.

I had expected a hand-over to take one lease time. In the simulator, with leases of 2 s, 36 stops took 2.2 to 4.5 s, presumably because a new leader
counts a reader's lease afresh. Writes flow meanwhile (none of them took 0.5 s), so it was left alone.

## Runs of `check/roll/run`

Four servers with TLS and 5,000 operations a second, on a 32-core machine that other work kept at a load of 20 to 120, but for the last run. No answer was wrong in any.

| Run | Result |
|---|---|
| 1, before `CatchUp`, all processes in one scheduling group | Two rolls without a failure. In the third the load reached 92, servers ran for a tenth of the time, and calls failed in most seconds. |
| 2 | Two rolls without a failure. In the third, 4 of 399,000 calls were refused as overloaded; query p99 was 230 ms before the first stop. |
| 3 and 4 | No failure in six rolls and the switch, 2.8 million calls in each run. But 2 and 317 calls failed in the opening stretch, which restarts nothing and has cold JVMs. |
| 5 | In the last roll the client refused 14 queries as more than its threads could start, and its own sending lagged by 300 ms at p99. None failed before. |
| 6, at 405aa02 and a load of 8 to 27 | No failure in any stretch. Its figures are in docs/upgrades.md. The slowest write of a roll took 274 to 823 ms, against 207 with no restart; the cause was not traced. |

With the same patch applied, 320 simulator seeds passed, 17 of them with a switch among their faults.

## Folders of 0.2.0

Clusters of the release were killed during 32 writers' puts and deletes, on top of 100,000 imported items, and copied. One copy was started with the release and one
with 405aa02. With 1, 3 and 6 servers, both exports had every acknowledged write (12,000 to 18,000). They differed in 0, 3 and 0 items, all of which had a write in flight.

## Credentials

The authority's key is never kept, so a new certificate means a new authority, and three rolls: trust both, show the new, drop the old. Reading
the folder again on a signal would save the restarts, but open links would outlive the credentials that they were admitted with. Not built.

## Dropping cluster version 1

The written rule was to raise the oldest version, and a server refused a folder below that. This would have refused every folder of 0.2.0 and 0.3.0, which must open in every later release.

| Option | Verdict |
|---|---|
| Refuse them, and have the operator run 0.4.0 and `meander upgrade` first | No. Old data would need an old program for ever. |
| Open at version 1, and switch once all servers have started | No. The server would have to speak version 1 meanwhile, which is the code to be deleted. |
| Raise the folder to the newest version | No. A cluster of 0.4.0 that never ran `upgrade` has version 2 in its builds but not 3, so its other servers would stop. |
| Raise the folder to the oldest version that the build has | Chosen. It is one `max`. |

What is dropped is the *speaking* of a version. Reading what it saved and applying what it logged stay, and they follow from the records alone. No check of the other servers is needed: one of 0.3.0 has no version in common with
0.5.0, so no link opens, and one of 0.4.0 takes up version 2 at the first message, as it would at a switch.

It took out 162 lines of the product and 159 of tests, before the branches in drops, expiry and recovery. Some scenarios had run at version 1 only because a witness hides the loss of an older rule. They now strip the witnesses from the messages.

## From the real releases to 0.5.0

Four servers of 0.4.0 were rolled to c0491723, back, and forwards again, then switched, and two were restarted. Two runs of `meander check --join` loaded them throughout, each at about 170 calls a second: one with the client and gateway of 0.4.0, and one with the new ones.
At each stage both gateways were also tried with times to live, a drop and conditional writes.

| Run | Result |
|---|---|
| An earlier build, at 300 calls a second for each load, with all JVMs on three busy cores | 9 of 160,000 calls failed: five writes timed out at 3 s, and four large reads were refused as overloaded. Servers took 8 to 25 s to start. |
| c0491723, with the JVMs' optimising compiler off | None of 100,064 calls failed. The old client's record kept every promise. |

The new client's record kept them too, but for its searches with conditions before the switch, which were left out. A server of 0.4.0 compares an unquoted value only with the type that it looks like, and the new judge expects it to match a text too.

Three servers of each old release were killed amid six writers and, from 0.3.0 on, just after a drop was sent. So were servers of 0.4.0 that still ran at version 1. The new build opened all four clusters with every acknowledged write, and left the layer whole or empty.
They were still whole after `upgrade` and another kill. The backups of 0.3.0 and 0.4.0 restored exactly.

## The same again, just before the release

All of this ran on 8 cores of a busy machine, so the times say little.

**Six servers of 0.4.0, with 200,000 items and the peak mix at 5,000 operations a second.** No call failed among 1.4 million, and none of 53,600 checked answers was wrong.

| Step | Client | Takes | Slowest query | Slowest write |
|---|---|---|---|---|
| To 0.5.0, one server at a time | 0.4.0 | 60 s | 139 ms | 330 ms |
| Back to 0.4.0 | 0.5.0 | 71 s | 158 ms | 232 ms |
| To 0.5.0, a zone at a time | 0.4.0 | 45 s | 313 ms | 502 ms |
| `upgrade`, and one restart | 0.4.0 | 20 s | 76 ms | 173 ms |

A first try had 13,382 failed calls. It stopped a server in the load's first second, while all seven JVMs were still compiling. The failures had ended by the time that the first server of 0.5.0 listened.
So the run above warms the cluster for 30 s first. This is what "a roll needs spare CPU" means.

The Java client and the gateway of 0.4.0 also made patches, conditional writes, writes with a time to live, drops, imports, exports and every kind of search through a roll and `upgrade`. None failed, and none was wrong.

**Old folders.** Five servers each of 0.2.0, 0.3.0 and 0.4.0 were killed with writes in flight among 60,000 names. Exports, searches and gets then agreed with the record of the writes: after the first start of 0.5.0, after `upgrade`, and after a second
kill. Backups of the last two restored, with their fields and deadlines.

**`check/roll/run` could not build its second release.** `patch` had put two hunks in wrong places, since its default fuzz ignores all of a one-line context. A dry run therefore still passed. The script now allows no fuzz, and ran to its end in 13 minutes.

**The archive of 0.5.0** at first had no write that was only in the log. A server that records a history saves its clock's ceiling every ten ticks, and that is a whole checkpoint, whatever `checkpoint.ms` says. `SampleFolder` lengthens the tick for its last writes.
The archive is of one server without credentials, so it holds no pair report and no grant. So there is a second, of six servers. Its first try held no pair in force, since the servers were killed 5 s after their last write.

## A roll under TLS

In the made-up release of `check/roll/run`, every Raft message and every logged command has another form. The script fails if any call fails or any answer is wrong.
One run of it on 8 cores of a busy 32-core machine, with four servers, TLS and the peak mix at 5,000 operations a second, had no failed call among 3.2 million and no wrong answer among 109,000 checked:

| 80 s with | Query p99 | Write p99 | Slowest write |
|---|---|---|---|
| No restart, just after the start | 63 ms | 227 ms | 664 ms |
| A roll of all four servers, which takes 33 to 46 s (six rolls) | 6 to 14 ms | 80 to 162 ms | 285 to 643 ms |
| The switch, and one restart | 5 ms | 49 ms | 272 ms |

Where the machine has more work than cores, calls fail with a restart or without one.

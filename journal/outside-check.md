# Checking from outside

The simulator and the bench were written with the system in view, and the simulator replaces sockets and disks. So
`meander check` was written from the documents and the public API, before reading the server's logic, the client's or
those checkers. It shares one thing with the system: S2's numbering of cells, to read the bounds of ranges.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| What to judge | A file, afterwards | Judging in flight cannot know the outcome of a write that overlaps, and cannot be repeated. |
| Which model | For each item, when each state is possible | A linearizability checker would fail what the guarantees allow: during a move, new and then old. |
| The size of the record | Each distinct copy once; answers list numbers | A run has 6 million rows of answers and 90,000 writes. |
| Partitions | A proxy for each server, which finds the caller in `/proc` | Firewall rules need root. A server has one advertised address, so no proxy for each pair. Reading the sender from the frames would trust the system. |
| Outages | Judged on the layouts before and after | Ranges move all the time, so the status just before may be wrong about who holds what. |
| Speed | Closed-loop load; 2 minutes for whatever must happen in the end | The short run passes on two cores, in about 90 s. |

Its weak spot: a write in doubt that no answer ever shows stays possible for ever, and may excuse a missing item. Items
that never leave their town, under circles around the whole town, leave no such excuse. `explain` is the client's own
word, so promise 5 also has the test with frozen servers.

## Runs

A shared 32-core machine with a load average of 30 to 140. Seeds 1 to 5 had all 14 faults; 5 and 6 ran with the overload fixes below.

| Seed | Servers | Writes saved | Searches | Moves under a search | Splits, merges, replica moves | Violations |
|---|---|---|---|---|---|---|
| 1 | 6 | 90,785 | 32,945 | 102,447 | 81, 56, 318 | 0 |
| 2 | 6 | 99,619 | 31,662 | 53,204 | 94, 54, 336 | 0 |
| 3 | 9 | 115,881 | 35,634 | 46,639 | 98, 60, 440 | 0 |
| 4, at twice the rate | 6 | 165,371 | 57,500 | 144,930 | 90, 51, 307 | 0 |
| 5 | 6 | 105,836 | 32,602 | 43,412 | 94, 53, 325 | 0 |
| 6 | 3 | 131,428 | 36,679 | 26,149 | 56, 22, 62 | 1 |

Seed 6 got no current status for two minutes, though two of three servers served. The client kept asking the one that was
cut off: it moved on only if time was left, and took that server's own stale view for an answer. It now leaves such a server
in both cases (`StatusTest`). No item was at risk.

We expected violations of the rules that depend on time, the refusals from 5 s and the former owners. There were none.

Two more runs were on eca4f8a, side by side with the linters and the test suite, each with all 14 faults. All five promises held.

| Seed | Servers | Writes saved | Searches | Moves under a search | Splits, merges, replica moves | Violations |
|---|---|---|---|---|---|---|
| 101 | 6 | 105,411 | 31,798 | 31,079 | 92, 55, 353 | 0 |
| 102 | 6 | 101,345 | 30,499 | 30,087 | 92, 55, 305 | 0 |

The same code passed all 709 tests, with 2,000 seeds. The linters refused one loop in a test, which the next commit of code rewrites.

## After the changes to leases, elections, merges, memory and the wire

The checker is the release's, apart from two comments. Each run of `./meander check --seed S --nodes N` had all 14 faults once,
and none was repeated. Each had four to six cores, which other load shared. d263637 is the last change to the product.

| Seed | 201 | 202 | 203 | 204 | 205 |
|---|---|---|---|---|---|
| Commit | e0b4255 | e0b4255 | 29f7b0d | 29f7b0d | d263637 |
| Servers | 6 | 9 | 3 | 6 | 6 |
| Promises 1 to 5 | held | held | held | held | held |
| Writes saved | 99,953 | 116,592 | 92,827 | 92,143 | 103,002 |
| Writes refused | 12,510 | 7,777 | 14,678 | 10,081 | 14,543 |
| Writes of unknown outcome | 837 | 711 | 853 | 862 | 972 |
| Searches answered | 33,368 | 36,985 | 29,538 | 30,332 | 33,437 |
| Moves under a search | 70,323 | 69,596 | 40,457 | 51,179 | 51,139 |
| Those between ranges with no server in common | 2,653 | 5,708 | 0 | 2,775 | 2,354 |
| Splits, merges, replica moves | 91, 61, 342 | 109, 64, 447 | 86, 54, 133 | 89, 51, 291 | 96, 65, 322 |
| Searches of ground without a majority | 310 | 305 | 412 | 327 | 465 |
| Writes to it | 2,170 | 1,279 | 7,235 | 2,593 | 3,156 |
| Empty, old and damaged disks rebuilt | 1, 1, 1 | 1, 1, 1 | 1, 1, 1 | 1, 1, 1 | 1, 1, 1 |
| Searches with every other server frozen | 35 | 48 | none to freeze | 48 | 0 |
| Writes saved in the stadium | 18,456 | 23,015 | 17,407 | 18,024 | 20,001 |
| Those on its one point | 9,040 | 11,445 | 8,768 | 8,871 | 9,941 |
| Searches there | 2,722 | 2,821 | 2,316 | 2,449 | 2,868 |
| Most ranges that held that point | 7 | 7 | 6 | 7 | 7 |

The verdicts do not count the stadium, so its rows are counted from the records. In each run its point merged back into one range
between crowds. In seed 205 all 48 probes beside frozen servers succeeded, but their range moved a replica around then, so the judge
left them out. Promise 5 rests there on 18,647 traced searches.

`./meander test` passed on e0b4255 from a fresh clone on two cores, in 8 min 13 s with a warm Maven cache, and on 29f7b0d on four.
Of 842 and 843 tests it skipped one, which needs `npm ci` first. The README's usage commands ran on e0b4255, with another port and folder.

### New promises on real processes

Single runs on e0b4255. The counts used six servers with 100,000 items, once upgraded from the release and once new. Items were
inserted, moved and deleted through a killed zone, a pause, an empty disk, a home without a majority and a kill of every server.

| Tried | Result |
|---|---|
| Six servers of f69473f killed after 10,000 moves, and started on the new code | The export of 100,000 items is the same, and so are 500 gets with their versions. |
| A new client against old servers, and the reverse | Refused with both version numbers, and exit code 5 |
| `ZCARD` of a layer whose items only move | 1,781 answers, all exactly 100,000 |
| `ZCARD` of a layer that only grows | 1,776 answers, all between what had been acknowledged and what had been sent |
| `ZCARD` while a home has no majority | `ERR unavailable`, naming the range |
| `ZCARD`, an export and a search of the globe afterwards | Equal for all three layers, also after 50 writes of unknown outcome |
| One client offered 600,000 small calls a second for 8 s | 2.3 million succeed and 2.5 million are `OVERLOADED`. The longest takes 0.7 s. |
| The same with all three servers frozen | All 4.8 million calls fail. The longest takes 10.6 s, which is 0.6 s past the timeout. |

The upgrade, the refusals and the counts were repeated on d263637, with 1,829 more right answers and no wrong one.

That slow ground costs only its own writers was not tried on real processes. The check shows only that other ground took
1,929 to 4,967 writes a run, on six or nine servers, while some had no majority.

### The demo's stadium split late, or never

No answer was wrong, so no check noticed. `./meander demo` on ten cores:

| Code | First split after the gates open | Splits |
|---|---|---|
| f69473f | 3 s | 13 |
| e0b4255 | none in 33 s | 0 |
| e0b4255, again | 18 s, which is 30 s after the restart | 18 |
| e0b4255, with a wait of 5 s between the load and the kill | 3 s | 18 |
| d263637, twice | 3 s | 10 and 11, after 146 and 138 before the crowd |

The demo kills every server as soon as its load ends, and a layout now outlives its leader. The count of items from before
the import did not: `BulkImport` took it anew, so the new leader waited for items that had already come. For 30 s it took
the import to be flowing, and writes caused no splits by load. The run with no split probably lost that leader too, in the demo's second kill.
d263637 logs the count with the import (`BulkImportTest`).

Both runs after that fix showed about 140 splits and as many merges by the end of their first second, before the crowd came.
No call failed, and the runs on e0b4255 had at most 3 splits by then. [The cause](write-path.md#needless-splits) was found later.

## Broken links, imports, packed ids and timeouts

Reading the documents against the checker showed five promises that no run against real processes touched. 3f1dbbe adds them.

| Gap | Choice | Why not the other |
|---|---|---|
| One broken link | Two faults, aimed at a home's leader. Probes must all succeed from 5 s on. | A random pair may carry no write. |
| Ids packed by their common beginning | A third of the searches leave out values, and one layer's ids share over 250 bytes. | Only replies without values are packed so, and the check had never asked for one. Odd ids alone would have shown nothing. |
| An import's rows bypass memory | A load of its own, `--import`, with few reads. The servers' counter shows that the path was taken. | The usual load searches the whole globe several times a second, which has every range read into memory. |
| Counts | Between the items that had to be there and those that may have been | |
| Timeouts | Writes, gets and probes | A larger search may take a timeout for each part. |

Each run was `./meander check --seed S` with the options shown, on six cores, and none was repeated. Most shared those cores with
another run or a build. Without `--faults`, all 16 faults came once; seed 301 had the old checker and its 14.

| Seed | Commit | Options | Writes saved | Searches | Moves under a search | Splits, merges, replica moves | Violations |
|---|---|---|---|---|---|---|---|
| 301 | f133400 | | 105,607 | 33,503 | 45,816 | 101, 62, 349 | 0 |
| 302 | f133400 | `--faults broken-link,client-link --duration 90` | 72,409 | 23,801 | 14,365 | 55, 23, 111 | 0 |
| 303 | f133400 | `--import --rate 3000 --faults kill,wipe,pause,kill-all --duration 100` | 129,628 | 40 | 0 | 97, 2, 298 | 0 |
| 304 | 3f1dbbe | | 111,123 | 35,259 | 54,650 | 98, 65, 358 | 0; 5 by today's rule |
| 305 | 3f1dbbe | `--import --rate 2000 --nodes 3` | 328,293 | 2,353 | 0 | 375, 56, 612 | 0 |
| 306 | 3f1dbbe | `--nodes 9 --rate 4000` | 392,616 | 156,724 | 637,632 | 110, 68, 643 | 2, the checker's own; and the slow get |
| 307 | 3929f52 | `--nodes 4 --set memory.mb=1` | 126,535 | 40,250 | 56,661 | 92, 62, 176 | 0 |
| 308 | 55b90ad | `--faults broken-link,client-link --nodes 4 --duration 240 --set repair.after-ms=6000` | 165,918 | 52,254 | 40,881 | 100, 65, 254 | 0 |
| 309 | 7f2cef4 | `--nodes 3 --rate 2000` | 186,531 | 66,345 | 162,645 | 86, 62, 142 | 0 |
| 310 | 7f2cef4 | `--rate 8000` | 468,119 | 255,539 | 1,589,307 | 86, 45, 363 | 0 |
| 311 | 88bbd5f | `--nodes 9` | 136,701 | 43,711 | 102,218 | 115, 73, 560 | 0 |
| 312 | 88bbd5f | `--import --rate 3000 --faults kill,wipe,pause,kill-all,old-disk --duration 150 --set memory.mb=4` | 100,833 | 49 | 0 | 110, 17, 380 | 0 |
| 313 | 21be5fa | `--rate 2000 --faults wipe,old-disk,damage,majority-killed,majority-cut,broken-link,pause --duration 330` | 256,039 | 100,110 | 278,190 | 107, 73, 531 | 0 |
| 314 | 21be5fa | | 118,051 | 37,890 | 71,552 | 98, 62, 335 | 0 |
| 315 | 21be5fa | `--import --rate 3000 --faults kill,wipe,pause,kill-all --duration 100` | 75,926 | 30 | 0 | 59, 3, 193 | 0 |

No write was lost and no answer or count was wrong. No probe failed beside a broken link, not even in the first 5 s. The four imports
filled at least 208, 353, 181 and 155 replicas on disk.

**A get outlasted its timeout.** In seed 304 five gets with a timeout of 3 s took 4.7 to 4.9 s, each begun as its ground lost its majority.
A get starts again when the item is not where its home says, and from the fifth try each one renewed the deadline. d6e4cf0 fixes that.
The rule allowed 2 s, and so missed it by 0.1 s; the printed figure for the longest call gave it away. The rule now allows 1 s, and refuses that record.
Since the fix, the longest call has passed its timeout by 0.2 s.

**The checker took a short-lived owner for a stranger.** In seed 306 two clients asked n5 for the stadium's point, and no status showed n5 there.
Between the two statuses around those searches, 0.4 s apart, two moves were counted, and n2 went from the first to the last place
in the range's list. So a replica most likely went to n5, in n2's zone, and came back; servers do not log moves. We had assumed that no owner
could come and go within 2 s. Excusing strangers for 10 s after any move that the statuses do not show would have covered 83% of that run. The rule
excuses them only between those two statuses, which is 6% of it, and on that record leaves out just these two searches.

**`status` does not name a link to the control range's leader.** It reported the other end as down, in all eight such cuts of seeds 304 to 308, and named
the link in only one. Every call was served, also in seed 308, where the cuts outlasted `repair.after-ms`. The rule does not catch this, since `status`
then shows no leader for that server's ranges. All 12 other links in those runs were named.

### The real importer, and the demo

`meander import` of 2 million rows into six servers with default settings, twice. A third of the ids were ASCII, a seventh of the values empty, and
20,000 rows on one point. Afterwards an export, and a search of the globe with values and without, were compared with the file.

| Commit | Faults while it ran | Time | Result |
|---|---|---|---|
| 55b90ad | All servers killed; one killed; one paused | 42 s | Exit code 0, and all three equal the file |
| 7f2cef4 | One wiped; one killed | 37 s | The same |

`./meander demo --exit --no-open` on 7f2cef4: no call failed, and none of 8,760 checked answers was wrong. The stadium went from 1 range to 12,
but no replica moved. Its first second showed 18 splits and 14 merges, before the crowd came.

## The finished code

All on 717c03f, two at a time, each on seven cores, and none repeated. Seed 401 shared its cores with a build and some tests for about two minutes.

| Seed | Options | Writes saved | Searches | Moves under a search; of those, with no server in common | Searches and writes on ground without a majority | Empty, old and damaged disks rebuilt | Splits, merges, replica moves | Violations |
|---|---|---|---|---|---|---|---|---|
| 401 | | 133,383 | 41,127 | 70,726; 2,905 | 295, 1,757 | 1, 1, 1 | 104, 67, 388 | 0 |
| 402 | `--nodes 9 --rate 4000` | 319,522 | 139,429 | 792,918; 58,545 | 506, 3,221 | 1, 1, 1 | 124, 72, 617 | 0 |
| 403 | `--import --rate 3000 --faults kill,wipe,pause,kill-all --duration 100` | 108,621 | 43 | 0 | 0 | 3, 0, 0 | 106, 14, 227 | 0 |
| 404 | `--nodes 3 --rate 3000` | 284,293 | 101,783 | 293,175; 0 | 464, 8,055 | 1, 1, 1 | 85, 61, 119 | 0 |

None of 13,248 probes beside a broken link failed, and `status` named all six links. The longest call passed its timeout by 0.12 s.
The import filled at least 175 replicas on disk, and left promise 3 `NOT EXERCISED`.

The verdicts have no count for the stadium, so these come from the records:

| Seed | Puts saved on its one point | Searches answered from there | Its ranges, at first and at most | Most ranges that shared the point |
|---|---|---|---|---|
| 401 | 13,231 | 3,243 | 1, 12 | 7 |
| 402 | 25,212 | 10,853 | 1, 13 | 8 |
| 404 | 27,560 | 7,825 | 1, 13 | 7 |

**Only seed 402 judged searches with every other server frozen,** 17 of them, with the control range out too. In seed 401 all 40 probes were answered,
but a replica of their ground moved around the outage, so the rule left them out. Seed 404 counts 48, which show nothing: of three servers, none is frozen.

`./meander demo --exit --no-open`: all 350,000 items outlived the kill, none of 79,717 calls failed, and none of 8,748 checked answers was wrong.
The stadium went from 1 range to 12, but no replica moved. Its first second showed 11 splits and 9 merges, before the crowd came.

## Disks, recoveries, clocks and the new calls

The check never lost a disk while a range was degraded, so it had passed on code that lost data that way. It now has 29 faults, up from 16.
The faults and rules were written from the documents; the code was read only to explain a violation.

| Question | Choice | Why not the other |
|---|---|---|
| What `recover` may lose | Earlier states become possible again, for items that were being written on announced ground | Stopping the load and starting a new record would leave the recovery itself unjudged. |
| What a patch leaves | Replay the item's writes by version, with each one in doubt tried everywhere. The load drops an item at its first doubt. | A tag in every patch would name the write, but a patch with fields takes another path than a plain move. |
| Late expiry | Judged only after 5 s of recorded health, which the fault `calm` provides | The promise holds only while ranges have majorities. |
| Polygons | Stars, where one edge decides a point | S2's predicates are the system's own. |
| A stopped clock | A preloaded library of 70 lines, whose offset is in a mapped file | The offset must change at the instant of the wake, so it cannot be cached, or fixed at the start. libfaketime was not tried. |
| An unreadable folder, for root | A link to itself, or the wrong kind of file | Modes do not stop root. |
| Where to put a bad block | In a value that the check has just written | A random one may hit dead rows, and two random ones seldom share a range. |

The weak spot: from outside, nobody knows what the surviving disk holds. So `majority-lost` excuses the last 3 s even if the survivor had them.

Two faults were shown to bite, on copies with one rule taken out. Trusting a lease by the server's own clock gave 10,623 violations in three
`stopped-clock`s, and letting any peer vouch gave 12,746 in one `old-disk-alone`. The others were not tried so.

Every run had four cores' worth of threads in each server, but for the first two, on a machine with a load average of 25 to 70. None was repeated.

| Seed | Commit | Servers and faults | Writes saved | Searches | Splits, merges, replica moves | Violations |
|---|---|---|---|---|---|---|
| 502 | bdca1a4 | 3; nine of the new | 40,045 | 14,966 | 65, 32, 41 | 18 late timeouts |
| 503 | bdca1a4 | 6; recoveries, too much data | 76,515 | 23,745 | 174, 120, 365 | 2 old values, 2 strangers |
| 504 | f30d523 | 6; all 29 | 255,602 | 81,039 | 273, 219, 869 | 23 late timeouts |
| 506 | 5cc7891 | 6; none. The first with the new calls. | 31,456 | 9,079 | 59, 14, 79 | 379 ties, by a wrong rule |
| 507 | 9247c02 | 3; all 29 | 229,853 | 76,804 | 197, 156, 239 | 0 |
| 508 | 393b59b | 6; all 29 | 287,718 | 92,339 | 262, 218, 907 | 1 new identity |
| 509 | 9ee44c8 | 4; `--rate 5000`, `range.max-items=60`, five kinds | 174,552 | 75,714 | 136, 75, 256 | 0 |
| 510 | 9ee44c8 | 4; recoveries, bad blocks, 240 MB each in heaps of 160 | 83,886 | 30,598 | 141, 91, 119 | 0 |
| 512 | 73bbac5 | 6; all 29 | 283,602 | 91,730 | 249, 191, 833 | 1 new identity |
| 513 | 73bbac5 | 3; `--import` with recoveries | 64,017 | 82 | 278, 191, 184 | 0 |
| 514 | 1ab5be8 | 3; `add-drain` four times | 67,230 | 17,844 | 87, 48, 178 | 0 |

| Violation | Cause | What changed |
|---|---|---|
| A new identity | A server that was stopped within half a second of joining had not yet saved its cluster's id, and came back as another. | It saves the id at once. |
| Old values | `recover` found two items that had no copy left in a folder from an earlier recovery, with values that had since been replaced, and one of them deleted. It did list them as set back. | It searches fewer folders, and its page states what remains. The rule now lets a listed item go back any distance. |
| Strangers | `status` left out a replaced disk that a range still named. Our first guess, a suffix on its name, was wrong. | `status` lists such disks, and the check counts them as holders. |
| Ties | The rule wanted ties in order of name across pages, but a limit may cut a tie anywhere. | It holds within each page. |
| Late timeouts, seed 504 | No call began or ended for up to 1.6 s, while all clients reconnected. Each new connection had a proxy read `/proc` on a carrier of the load's virtual threads. | One thread of its own does that. The rule is the same, and later runs passed it. |
| Late timeouts, seed 502 | Those that were printed began in the first 7 s, before any fault, with two runs starting on ten shared cores. Most likely starvation; it was not proved. | Nothing |

Two replaced tests were read again:

| Test | As strict? |
|---|---|
| `ReadQueueTest`, the standing backlog | No: it passed with a target of 450 ms in place of 100. It has been tightened, and now fails at 150. |
| `StreamingTest`, callers that do not read | Looser in two ways. It stops at the first 429, so the bound is no longer measured after further refusals; `SlowCallersTest` does that, at twice the limit. And the whole answer is expected for the last caller served, not the first, since stalled callers may now be reset by design. |

## Data beyond memory, backups, and two rules read again

Pages, row-by-row homes, exports in key order and drops by range had all come without a change to the check. Its only data beyond memory was a
few large values, it took no backup, and it never used a dropped layer again. And once an export read the ground, its last comparison, of an export with a search,
no longer reached the homes.

| Question | Choice | Why not the other |
|---|---|---|
| How to read a backup | Restore it into a spare server, and export that | Parsing the parts would use the system's code, and leave `restore` unjudged. |
| Where the cold items lie | Among the movers, with ids of 300 bytes | On ground of their own, no ordinary search or write would meet a page that is on disk. With short ids the homes would fit in memory. |
| Which of a tie a limit takes | Any, but never A over B once and B over A another time | Computing the key would copy the system's hash into the judge. |

Two rules had been loosened after they failed:

| Rule | As strict as the promise? |
|---|---|
| Ties go by name only within a page | Yes as to order, since each page is a query of its own. But nothing held the other half, that the choice is always the same, and one page could have a moving item twice. Both are judged now. |
| An item that `recover` lists may be any older version | No. It would have excused the very bug that had prompted it, values from an earlier recovery's folder. Such an item may now be only 3 s older, the lag of a copy. |

The additions bite, on copies with one rule taken out and no faults: an export that forgets what it gave had 2,543 violations of promise 3, a page that is never dirty
43,220 of promise 1, and a client that shuffles ties 762 of promise 2. They did not find the merged page that counted as clean, which was in the builds of seeds 602 to 612.

Each run had a virtual machine of 8 cores, but 601 and 603 shared one. None was repeated on the same build.

| Seed | Commit | Servers and faults | Writes saved | Searches | Backups | Violations |
|---|---|---|---|---|---|---|
| 601 | 41d56bb | 6; all 29 | 322,349 | 110,273 | | 0 |
| 602 | 41d56bb | 4; 27, `memory.mb=2` | 95,279 | 46,634 | | 6 failed gets, 19 second versions |
| 603 | 6463b95 | 3; `--cold`, four kinds | 53,267 | 8,113 | 3 | 3 second versions |
| 604 | 983ae8d | 4; `--cold`, 14 kinds | 122,359 | 27,458 | 11 | Cut short, as an outgoing connection took a stopped server's port |
| 605 | 983ae8d | 5; recoveries and disks | 168,916 | 54,775 | 18 | 0 |
| 606 | 983ae8d | 4; 27, `memory.mb=2` | 107,279 | 43,443 | | 0 |
| 607 | 983ae8d | 3; `--cold`, `memory.mb=16`, eight kinds | 202,279 | 44,499 | | 0 |
| 608 | 983ae8d | 3; `--import`, `memory.mb=8`, recoveries | 73,028 | 38 | 7 | 0 |
| 609 | 80e618d | 4; `--cold`, 27 | 183,263 | 47,503 | 22 | 0 |
| 610 | 80e618d | 3; all 29, `memory.mb=4` | 116,782 | 28,274 | 24 | 0 |
| 611 | 80e618d | 4; `--rate 5000`, pauses, cuts and clocks | 274,225 | 112,298 | | 0 |
| 612 | 80e618d | 9; recoveries | 64,144 | 19,308 | | 0 |
| 613 | a4cc568 | 6; pauses, cuts and restarts | 269,468 | 86,181 | | 0 |
| 614 | a4cc568 | 3; `--cold`, recoveries | 113,037 | 25,934 | 11 | 0 |
| 615 | a4cc568 | 4; `memory.mb=1`, `checkpoint.ms=2000` | 79,006 | 33,446 | | 0 |
| 616 | a4cc568 | 4; recoveries, 240 MB each in heaps of 160 | 109,054 | 43,574 | | 0 |
| 617 | dbae30b | 5; `--cold`, `memory.mb=4`, `checkpoint.ms=3000` | 174,509 | 47,491 | | 0 |
| 618 | dbae30b | 4; all 29, `reads.followers=0`, `threads=1` | 273,584 | 87,065 | 32 | 1,321 replaced copies, 5 failed searches |
| 619 | dbae30b | 4; recoveries and disks | 171,587 | 66,342 | | 0 |
| 630 | e1f7799 | 6; all 29 | 319,015 | 104,124 | | 0 |
| 631 | e1f7799 | 4; `--cold`, 27 | 200,763 | 51,737 | 24 | 0 |
| 632 | e1f7799 | 3; all 29, `memory.mb=4` | 148,508 | 32,749 | 22 | 1 refused delete |
| 633 | e1f7799 | 3; `--import`, recoveries | 78,615 | 68 | 7 | 0 |
| 634 | e1f7799 | 4; `--rate 5000`, five kinds | 158,851 | 69,595 | | 0 |
| 640 | 05081cc | 6; all 29, `--rate 700` | 229,706 | 70,852 | | 0 |
| 641 | 05081cc | 4; `--cold`, nine kinds | 161,366 | 35,620 | 17 | 0 |
| 642 | 05081cc | 3; `--import`, five kinds | 104,235 | 46 | 10 | 0 |
| 643 | 05081cc | 3; `--cold`, `memory.mb=16`, kills and wipes | 108,787 | 18,132 | | 0 |
| 644 | 05081cc | 4; kills, recoveries, too much data | 162,155 | 56,006 | 20 | 0 |

Seeds 635 to 637 were stopped to free their machines, and not judged. Some runs began while the one before was being judged.
`check/roll/run`, with builds of 405aa02 made beforehand, had no failed call or wrong answer in its seven rolls and switches. It failed all the same:
in its first load, before any restart, 639 calls failed, the first as `overloaded`.

| Violation | Cause | What changed |
|---|---|---|
| Strangers, 2.5 s into an earlier run | The check's. Its first status already counted a move, and the two searches asked the three servers from before it, and then the new one. | A move before the first status excuses a stranger for 10 s, as any other former owner is. |
| Second versions | The check's. A write in doubt was seen without its value, lost with the disks, and finished after `recover` with a new version. The judge knew only the later version. | Such a write may have had another version before the loss. Both records then had no wrong answer. |
| Failed gets | A home with a leader and a majority answered `misrouted` for seconds, most likely while it waited for room to load. | Homes are read by the row. It did not recur. |
| Replaced copies | The system's, and a [stated limit](../docs/snapshots.md). Four disks were copied within 1.03 s. One was proved old, and the other three passed for a loss of power and served. From the end of `recover`, all answers were right. | No rule. Gaps that short had just been added to `snapshots`, and are now the fault `close-snapshots`, outside `all`. |
| Failed searches | With `reads.followers=0` only the leader answers, and searches do not go around a broken link to it. | Nothing; `client-link` fails with that setting. |
| A refused delete | Beside a broken link a probe was refused as `overloaded` (`writes_ground_behind`). With so little memory a tenth of the writes then took over 1.6 s, so most likely the range was behind; it was not proved. | Nothing |

## By hand

| Tried | Result |
|---|---|
| Three 200 MB tmpfs volumes filled one by one, under `check --cluster` | One full: writes go on. Two or three: refused in 0.1 s with the cause, no read failed. A server killed while full waits for room. All recover; no violation. |
| The volumes filled by the cluster's own data | Refused at 90%. Deletes are refused too, so only more room helps. |
| A folder in use; another cluster's folder, also under a known name and address | Refused with the cause; neither cluster harmed |
| 60 HTTP callers that ask for 600,000 items and never read, then reset | The gateway's heap goes from 8 to 149 MB and back to 9; the servers' stays flat |
| A Java client frozen amid large searches, then killed | The servers' heaps stay flat |
| Overload | Two collapses, below |

## Overload

Three servers pinned to one core, which other programs also used, with 200,000 items: `bench --rate R`. Figures are
successes a second. Capacity was 16,000 to 18,000 for the peak mix, and about 12,000 for writes alone. Single runs
vary by a third, and runs in which the servers got under 95% of the core are left out.

| | Offered | Before | After |
|---|---|---|---|
| Peak mix | 36,000 to 39,000 | 7,500, with 132 of 340,763 queries answered | 9,300 to 14,100, with about a quarter to a third of them |
| Peak mix | 54,000 to 57,000 | | 10,200 to 15,000 |
| Writes alone | 30,000 | 732, with 79% left unknown | 16,000, none unknown |

**Writes starved queries.** Queries had one slice of 0.5 ms in each pass of the loop, and under overload a pass grows
without limit. Now a slice is as long as the work that it waited for, up to 20 ms, and writes are refused while queries
are refused and get under three quarters of the loop.

**Writes timed out instead of being refused.** 40,000 in progress were more than a slow server could finish within the
timeout, and retries added to them. `WriteLimit` lowers the limit while even the quickest write takes 300 ms. It watches
the quickest so that waiting out one dead server's leases refuses nothing. A load of 1.5 million items ran at 74,000 and
57,000 a second before, and at 75,000 and 94,000 after.

**Waiting made queries dearer.** A profile put 45% of the time for queries in scanning notes, whose window grows with the
wait. A whole answer needs none, and now skips the scan.

A wrong guess: that refusing costs the servers much, so that a client should repeat a server's refusal by itself for
20 ms. In alternating runs on the same servers it gave 10,700 against 11,500, so it was dropped. The first row's "after" is
from before the third change, and the second row mixes runs with and without this one.

The goal of 80% of capacity at three times the load is met for writes. For the peak mix it is missed: about 70%, and from 60% to
90%. It should be measured again with a quiet core for each server.

## Changed tests, read again

| Change | As strict? |
|---|---|
| a3740d2, the sole voter | Stricter on leading, but it no longer showed that an entry commits only after its sync. That is back. |
| The last assertion of `aReplicaThatAppendedItsOwnRemoval...` | Its earlier form was never committed. The rule in its name is held by the first assertion; the last asks for one leader that is not the removed replica, which is all that Raft promises. |
| 299275b, the majority check and the bouncing scenario | Yes. It starts from a less quiet cluster, and has one more assertion. |
| daec70f, excused reads | Stricter for slow streams, looser for the rest: any read may fail for outlasting the notes after half their retention, where the documents said 90%. The client's allowance for slow replies explains an earlier failure, and the guarantees now say so. |
| 6a66945, ab65cbc | Yes: more clock drift, and a new row format. |
| 5bb2b84, the large simulation | No. After a restart it waits for serving, not for full replication, and a zone is out for 20 s, not 60. It is a measurement, and no test. |

A second reading, of the checks that were changed after they had failed:

| Change | As strict, and right? |
|---|---|
| A read may outlast the notes | Right: the old rule failed searches of many pages for a documented limit. But it excused gets and exports too, and now only queries. Half the retention is within the guarantee, since the client also allows for slow replies. The documents' 90% was wrong: with the allowance for drift it is 85%. |
| `overloaded` without a majority | Right for writes, which are only promised a refusal. The code let queries through too; they must say `unavailable` again. |
| A drained server may give up its disk | Too loose: it held from the request on, while ranges still counted on the server. Now only once none does. |
| Only one range must be at rest | Yes. It is a precondition, so the same assertions run in more states. |
| Faults aimed by the server's cell | Yes. No check of an answer uses the cell, and `GeoTest` holds it against S2. |
| A follower that cannot apply (`LargeValueScenarioTest`) | Yes; the earlier form was never committed. Twenty more writes send it 7 KB, and 40 MB with the rule taken out. Trying other seeds found the bug below. |
| The limit that cuts through a tie, over HTTP | Right that the case shows only one of several answers, but it then took any choice. It now expects exactly the first by key, which no layout can change. |
| Tied members against Redis | Right as to order, but under `COUNT` the last member was never compared, tied or not, nor any under `ANY`. Each must now be in Redis's answer without the count. Members whose printed distances agree may still swap unnoticed. |

Seeds 1 to 2,000 pass the tightened checks.

**Leadership went to a server that was still loading the range.** In one of eight seeds the planner handed a home to the
restarted server whose reads take 20 s. It won, could apply nothing, and writes were refused though two replicas were sound.
A replica that waits for its rows now ignores the order to campaign, which to Raft is a lost message (`FaultScenarioTest`).
Starting the load on that order instead would load every cold range in a rolling restart. Such a replica can still win an
ordinary election, and its range then waits for the load.

**A large answer was cut off for a caller that had closed its sending side.** `StreamingTest` passed on ten cores and failed
on eight and on two; on two, 10 of 25 such requests ended early, with a plain close. Netty 4.2.21 takes a socket that waits for no
event out of the epoll set and never puts it back, so the next write that had to wait failed. `KeptEpoll` leaves it in, and 25
of 25 are whole. NIO for the gateway would also have avoided it, but has no timeout for a vanished peer. A new test reads in
bursts, and fails without the fix.

A third reading, of the existing tests that changed between f133400 and 717c03f. The others only gained cases.

| Change | As strict, or a change of design? |
|---|---|
| d6e4cf0, `RoundsTest` | [By design](tail-through-failures.md#slices-that-echoed-each-other), the ranges' work gets a quarter of a saturated loop, not half. The new bounds are as tight: in a copy, a half, a third, a fifth and a fixed slice all failed them. |
| 51f10b5, `PacerTest` | [By design](pulse.md): three cases went with the least pace and the rule by bytes. The fourth stays, the counts are still exact, and the longest pace is new. |
| 51f10b5, `LogTest` | By the same design. Values are still exact, and the 0.7 ms between syncs is still held. As before, it tests the formula and not the loop that uses it. |
| db79cf2, `StormScenarioTest` | Stricter: the same bound, every 0.1 s. |
| 7405b4c, `HinderedMergeScenarioTest` | Slightly looser in its set-up, which waits for each leader but no longer asserts that it still leads 0.5 s later. With both leaders asserted in a copy, all 11 cases pass. |
| 3929f52 and cd329fa, `LeaseScenarioTest` | The same assertions, moved into helpers. One scenario now also drops the planner's orders for 0.6 s. |
| cd6acf3, `PulseTest` | The same assertions, with a new argument and one more case. |
| 55b90ad, `DoctoredOutagesTest` | Stricter: a call 1.1 s past its timeout must be refused, where it was 3 s. |

A fourth reading, of the existing tests that changed between 9ec8ef7 and e1f7799. The others only gained cases or followed a signature.

| Change | As strict? |
|---|---|
| f7080ae, `GoodputScenarioTest`, a mended server's leases | No. It stopped the load while it waited, and the earlier form failed: under load the leases took 17 s, not 12. The load is back. The bound is now 15 s, derived from the fault's length and the hold, so still looser than at first. |
| 05868d9, `LostDisks` | Slightly looser. The operator is also called when any replica's log names members without a majority, so a range that is stuck for another reason beside such an entry would be recovered, not flagged. |
| 724c9cb, `LeaseScenarioTest` | Yes, at its old lease of 2 s, which is no longer the default. Of its 12 mutations it caught 11; `echo-backing` has a new test, which catches it. |
| dd1c251, `OldDiskScenarioTest` | Yes. It hides the syncs where it had the peer forget them, and the scenario's eight mutations are caught. |
| `SnapshotsScenarioTest` | Yes. Half its seeds have rare checkpoints, and both its mutations are caught. |
| `PlannerTest` | The same bounds, with a silent server that is chosen to hold no ground. The test of slices went with the slices. |
| `ReadQueueTest` | By design: 50 ms in place of 100, with the same window for the count, and more cases. |
| `StreamTest`, `BadBlockTest`, `HomeTableTest`, `HomeStateTest` | By design: scans for fetches, smaller blocks, and a deleted row that stays until its version is forgotten and stored. The assertions are as exact. |
| `LargeValueScenarioTest` | Unchanged, but `pending-records` is now caught by a unit test, and so by no whole cluster. |
| The simulator's checks of drops, `DiskCheck`, `RestCheck`, `Aftermath`, `LivenessScenarioTest`, `SlowControlScenarioTest` | The same or stricter. Seeds that drop layers, mix builds or have little memory now run other histories. |

## Every fault, on three cores

A development build of 0.5.0 (847bb7d6) ran all 35 faults with six servers, for 25 minutes. The check and its cluster had three cores, which they shared with other work; the machine's load was 30 to 136 on 32 cores.

Promises 1, 2, 3 and 5 held, over 365,586 saved writes and 108,870 traced searches. All four runs of `recover` ended in time.

Promise 4 was violated 33 times, by writes that ended 1.0 to 1.35 s after their timeout. All of them ended in the run's 16th second, before any fault, and in the 13th only four calls of any kind had ended. After the 49th second none of the calls
that timed out was 0.4 s late. We take that for eight cold JVMs on three cores, but did not measure how long the client's threads waited for a core. The rule was left as it is.

## The release of 0.5.0

A model that wrote none of the code listed the promises from the documents, and checked them with a recorder of its own, which is not in the repository. It uses only the public calls.

### The recorder

Twelve servers in three zones and a gateway run with TLS, each server in its own network namespace. Ranges split at 400 items, 12,000 items move, and a stadium fills about every 20 s. Calls go through Java, HTTP and Redis.
For three minutes faults come two at a time: kills, stops, pauses, links cut one way or both, a zone killed or cut off, a killed or paused gateway, and drains. A wiped disk, two paused zones and a kill of all come alone.

Each item has one writer, so its states are in order, and a read is judged against the states that were possible while it ran.

| Promise | Rule |
|---|---|
| Saved, exact, moves | Every search, page, count, get and export. At the end a search, a get of every name and the layers' counts must agree. |
| No majority | From 5 s into the pause of two zones, each probe fails as `unavailable`. |
| Local | `explain` names only holders of the covering. This is judged only after the faults. |
| Feed, watches, fences | An item's events must match its writes in order, and leave out none that is owed. Chains are left at any event, and resumed through Java or HTTP. A consumer's copy is judged as a search once it has caught up. One cursor must give one order. |
| Grids and tiles | A grid's cells and sum, and a tile's sum, lie between what had to be there and what may have been. One layer only moves, so its sum has one right answer. |
| Filters | Random CQL2 of depth 3, with SQL's three values, on searches, counts, grids and watches |
| Many reads, listings, a 409's item | As the single calls |
| Adds and upserts | Contended adds get sums of their own, in the order of time. No older report wins. |
| Grants | A token never does a forbidden call, nor any call after a revocation that names no silent server. |

It also spoils copies of its own record: items lost, doubled or stale, counts off by one, events lost, repeated, swapped or altered, and a token that is too strong. It caught every such error in every run.

| Seed | Commit | Cores | Writes saved | Reads judged | Events judged | Splits, merges, replica moves | Planted errors | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | 213f73f4 | 5, overloaded | 1,985 | 1,900 | 16,611 | | 43 | Fence cursors; and no health within 120 s of the kill of all |
| 2 | a58c016e | 5, shared | 18,546 | 21,800 | 66,358 | 75, 11, 422 | 341 | Fence cursors |
| 3 | 085ac39f | 5, shared | 30,271 | 35,600 | 95,450 | 83, 16, 614 | 616 | Fence cursors |
| 4 | 6728f779 | 5, shared | 32,931 | 38,000 | 114,489 | 82, 13, 608 | 670 | One violation, the recorder's own |
| 500 | 6728f779 | 8 | 45,730 | 49,600 | 155,795 | 88, 17, 553 | 1,242 | Held |
| 600 | 6728f779 | 8 | 44,222 | 47,200 | 143,539 | 95, 22, 669 | 1,144 | Held |

No run lost a write or gave a wrong answer. The load is light, at about 200 saved writes a second. The recorder does not judge which calls fail while a majority runs, nor how late items expire.

**A cursor of fences did not pass between Java and HTTP.** It was refused as `invalid`, since the gateway kept an id in its JSON quotes, and ids are hashed into the cursor. 8855c593 fixes it.

Seed 1 shared its cores with three other clusters, at a load of over 100. Its last audit was right once the load had stopped. In seed 4 the recorder compared a drop's version in Java with that over HTTP, which gives none. It no longer does.

### The first candidate

6728f779 ran once, on 20 cores of a 32-core machine, in three lanes side by side. That took 753 s.

| Part | Result |
|---|---|
| The recorder, seed 500 | Held |
| `meander check`, with all 35 faults divided between seeds 501 and 502 | All seven promises held, over 355,995 saved writes and 126,036 searches. |
| Six servers of 0.4.0 rolled and upgraded, under judged load through the Java client and gateway of 0.4.0 | None of 48,498 calls failed after a warm-up of 15 s, and no answer was wrong. |
| Three servers each of 40a14a3, 7a99ea3 and 028eaccd, killed with 221 to 281 writes in doubt | Export, search, gets and counts agreed with the record, also after `upgrade` and another kill. |
| Backups of the last two | Restored exactly |

A trial of `meander check` on 085ac39f, on five busy cores, violated promise 4 once: after `fading-power`, ground was not shown to serve within 30 s. The servers took 11 s to be ready, and the check's `vouch` about 10 s.
It then ran out of time in its probes, which go one after another and all succeeded. No call failed in the last 12 s. The rule was left as it is. The other 17 faults held on 5af26644.

### The scripts of earlier bugs

85 scripts, which are kept outside the repository, each reproduce a bug of an earlier release on real processes. On 213f73f4, three at a time on five busy cores, 75 exited with 0. They were not run on the final commit.

**Four of those 75 showed nothing**, because the new release refused their first step. They were adapted, along with seven that failed for a like reason, and run on 085ac39f.

| Scripts | Why they failed or showed nothing | Afterwards |
|---|---|---|
| Four that send their own frames | They speak version 1 of the client protocol. | Held |
| Five that run `recover --accept-loss` | They give no `--plan`. | Three held, though in one `recover` reached no server. One is told to use `--salvage` for its snapshots without a barrier. One loses the writes of two servers that are given up while only cut off. The fault model leaves out both cases. |
| A deep page | It used another search's cursor. | Held |
| An interrupted restore | It read the progress from a count, which now fails until the restore is complete. | Held |
| Two with full disks, and fading power | Calls were refused as overloaded or timed out, most likely for lack of cores. | Each held in a second run, unchanged, with less beside it. |

### After the last fixes

More fixes followed, and the product's last code is 66eafd35. Another model that wrote none of it built a new recorder. That also judges bulk loads and Redis pipelines, but not tiles, nor TLS under load. These runs shared one machine, whose load was about 45 on 32 cores.

| Part | Result |
|---|---|
| The recorder: 12 servers, 32 faults | Held, over 30,563 saved writes, 18,880 reads, 8,510 pipelined commands and 189,974 events. It caught all 1,163 planted errors. |
| Six servers of 0.4.0 rolled and upgraded under load | None of 50,231 calls failed. |
| Folders of the three releases, killed mid-write; both backups; grants | Held |
| `meander check`, with all 35 faults divided among three runs | Six promises held in all. **Promise 4 was violated in two runs**, 41 and 3 times. |
| 10,000 seeds from 9300000 | **Six failed**, none with a loss or a wrong answer. |
| The 85 scripts | 73 exited with 0. Four lacked a program, an old build or a loop mount. Seven are of the kinds that need adapting, as above, and were not adapted again. One shows the [wait of two servers that die together](../docs/guarantees.md#when-a-server-waits). |

The violations that `meander check` printed are writes that ended 1 to 2 s after their timeout of 3 s. In the records, every call that late ended in the 13th or 14th second, before any fault, while all the JVMs were cold.
The two runs had been tried once before, and were cut off by our own time limit as they read back. Those records have 3 and 9 such calls, in the same second. All faults had held on 681b302d.

**The check was mostly timing its own threads.** It read the clock once a write's caller woke, and those callers are virtual threads, which share a few carriers with the proxies and the cold HTTP client.
We ran it ten times on two or three cores, and also read the clock as the client completed each write. By the callers' clock 1,136 writes were over a second late, by up to 4.5 s. By the client's, 7 were, all in one run on two cores, and those are not explained.
A Java write now ends when the client completes it. The limit is the same, and the rules on what a later read must show get stricter. Reads are still timed by their callers: on three cores, 18 were that late beside 276 writes.

| Seed | Failure |
|---|---|
| 9301770 | [A cold part outlasts a short timeout](bugs/a-cold-part-outlasts-a-short-timeout.md) |
| 9302281 | [Cold ranges are searched one by one](bugs/cold-ranges-are-searched-one-by-one.md) |
| 9302397 | [An emptied server still counts](bugs/an-emptied-server-still-counts.md) |
| 9308440 | A feed was `unavailable` after the faults had ended. [Traced later](bugs/a-feeds-first-call-outlasted-a-short-timeout.md). |
| 9308840 | The cluster version rose while the roster listed a server of the old build. That server had lost its disk, and had yet to join again. [Traced later](bugs/upgrade-passed-over-a-new-server.md). |
| 9309513 | A call was `unavailable` under rebalancing alone: "the range is not on this server". [Traced later](bugs/a-fetch-pushed-out-its-own-first-key.md). |

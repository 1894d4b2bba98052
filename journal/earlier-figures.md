# Figures of earlier builds

These were measured before 0.5.0 was finished, and stand here as they were recorded. [Performance](../docs/performance.md) has the figures of the release.

Figures are of development builds of 0.3.0, not all of one commit, unless a section names another version. Unless it names other machines, they are from virtual machines with 32 AMD EPYC cores, 125 GB and one
virtual disk: three replicas, every write synced, and answers checked, with none wrong. CPU is user plus
system time, summed over processes. Runs are shown in order. Machines of this type differ by a third in speed, so compare
figures within a table only.

## The main job

The peak mix, on 0.4.0 and on development builds of 0.5.0. At moderate load a query takes a quarter as long at the median, and a third to a half as long at p99.
**Busy servers and their clients use more CPU than in 0.4.0,** mostly because [reads are spread](read-latency.md#the-price) over threads. Figures marked (b) are of later builds, which were timed against their predecessors and not against 0.4.0.

```sh
export MEANDER_OPTS='-Xms8g -Xmx8g -XX:+AlwaysPreTouch' MEANDER_SERVER_OPTS='-Xms8g -Xmx8g'
taskset -c 0-17 ./meander cluster start --dir /var/tmp/c --nodes 3
taskset -c 18-31 ./meander bench load --cluster /var/tmp/c --items 6000000 --seed 77
taskset -c 18-31 ./meander bench --cluster /var/tmp/c --items 6000000 --seed 77 --no-undo --timeline --rate 108000 --warmup 20 --duration 15
```

| Scene | Servers | Heap | Cores of servers; load | Items | Operations a second | Warm-up; measured |
|---|---|---|---|---|---|---|
| Busy, as above | 3 | 8 GB | 0-17; 18-31 | 6 million | 108,000, then 180,000 and 240,000 | 20 s; 15 s |
| Thin: each server has the load of one among 400 | 24 | 2 GB | 0-23; 24-31 | 12 million | 22,800 | 50 s; 25 s |

`bench/measure busy` and `thin` run these scenes with 60 s of warm-up. "Withheld" below is how long the machine's cores waited for its host during a whole run, summed.

| | Target | 0.4.0 | 0.5.0 | Verdict |
|---|---|---|---|---|
| Busy at 108,000: query p50 / p99, ms | 0.5 / 3 | 1.59 / 6.43 | 0.40 / 2.24; 0.51 / 2.98 | In the two quiet runs: p99 met, p50 met in one |
| The same: write p50 / p99, ms (b) | 5 / 15 | 30 / 93 | 14 to 15 / 38 to 49 | **Missed** |
| Highest rate with query p99 within 10 ms and no failure | 360,000 | About 180,000, in earlier runs | 180,000, in one run | **Missed** |
| At that rate: server, client µs | 35, 18 | 62, 31, in earlier runs | 85, 45 | **Missed** |
| Thin: server µs (b) | 300 | 635 | 658, 624 | **Missed** |
| Thin: query p99, ms (b) | 2.5 | 6.0 | 3.5, 2.4 | Met in one run of two |
| Valkey's CPU over ours, with values, for 10 / 100 / 1,000 results (a) | 2 / 5 / 10 | | 1.4 / 5.4 / 7.3 | **Missed** / met / **missed** |
| HTTP, 100 results: gateway and servers, µs (a) | 80 | About 140, in earlier runs | 142 | **Missed** |
| [Import](#import) into three servers, rows a second, median run | 1,000,000 | 265,000 | 321,000, before pacing | **Missed** |

(a) [One run on a busy machine](search-cost.md#against-valkey), not alternated with 0.4.0. (b) [Three runs of the busy scene](background-apply.md), and [two of the thin one](thin-load.md). The tables below are of earlier builds.

### Thin

Three alternating runs. No call failed.

| | Withheld, s | Query p50, ms | Query p99, ms | Write p50, ms | Write p99, ms | Server µs | Client µs |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 92, 2, 1 | 2.18, 1.86, 1.90 | 7.8, 6.0, 5.9 | 11.3, 9.0, 7.3 | 28.2, 16.6, 14.3 | 635, 646, 614 | 98, 95, 93 |
| e62c8004 | 5, 2, 1 | 0.51, 0.49, 0.49 | 3.1, 3.1, 2.6 | 7.4, 6.6, 5.9 | 17.9, **19.7, 19.5** | **717, 709, 712** | **147, 144, 144** |

### Busy

These ran in turn on an idle machine, with `--seed 9`. No call failed. Skipping the ground's [pulse](write-waits.md), as e62c8004 does, shows no gain.

| One run each, at 108,000 a second | Query p50 / p99, ms | Write p50 / p99, ms | Server µs | Client µs |
|---|---|---|---|---|
| 0.4.0 | 1.59 / 6.43 | 30 / 93 | 75 | 30 |
| e62c8004 | 0.40 / 2.24 | **52 / 118** | **115** | **56** |
| The same, with the ground always waiting for its pulse | 0.37 / 1.71 | 46 / 102 | 112 | 56 |

Three alternating runs on another machine give no ratio, because its host withheld the cores through all but the last. A failed call counts as a time-out (T).

| Run | Withheld, s | Rate | Failed | Query p50 / p99, ms | Write p50 / p99, ms | Server, client µs |
|---|---|---|---|---|---|---|
| 0.4.0 | 1,130 | 108,000 | 565,939 | 668 / T | 2,605 / T | 104, 38 |
| | | 180,000 | 662,087 | 185 / T | 856 / 4,260 | 76, 42 |
| | | 240,000 | 1,153,643 | 244 / T | 1,237 / 7,897 | 68, 37 |
| a5ffa74f | 938 | 108,000 | 69,899 | 12 / T | 561 / T | 107, 44 |
| | | 180,000 | 148,935 | 26 / T | 1,999 / T | 72, 39 |
| | | 240,000 | 828,473 | 39 / T | 3,817 / T | 69, 36 |
| 0.4.0 | 608 | 108,000 | 0 | 4.4 / 29 | 92 / 565 | 93, 43 |
| | | 180,000 | 51,037 | 8.8 / T | 219 / 1,040 | 73, 42 |
| | | 240,000 | 1,004,411 | 160 / T | 590 / 1,516 | 72, 39 |
| a5ffa74f | 627 | 108,000 | 30,109 | 6.7 / T | 643 / 6,619 | 114, 52 |
| | | 180,000 | 668 | 2.3 / 28 | 199 / 1,655 | 79, 41 |
| | | 240,000 | 120,734 | 7.3 / T | 1,065 / T | 64, 39 |
| 0.4.0 | 416 | 108,000 | 0 | 3.5 / 22 | 60 / 348 | 87, 41 |
| | | 180,000 | 0 | 4.0 / 33 | 143 / 537 | 70, 37 |
| | | 240,000 | 0 | 5.0 / 47 | 236 / 672 | 63, 39 |
| a5ffa74f | 20 | 108,000 | 0 | 0.51 / 2.98 | 47 / 99 | 115, 67 |
| | | 180,000 | 0 | 1.35 / 9.9 | 160 / 346 | 85, 45 |
| | | 240,000 | **129** | 6.4 / 59 | **778 / 3,064** | 66, 40 |

At 240,000 the new build's quiet run was worse than the last run of 0.4.0, which was disturbed.

### A crowd among 24 servers

The thin scene, while 32,000 writes a second gather in one 500 m cell within 10 s, and stay for 40. `bench/measure stadium` runs a longer form. Three alternating runs, in which no call failed.

| | 0.4.0 | eca04479 |
|---|---|---|
| Query p99, ms | 21, 14, 13 | 4.7, 4.1, 4.9 |
| The same at the stadium | 51, 41, 27 | 7.9, 5.2, 10.5 |
| Write p99, ms | 778, 232, 160 | 289, 153, 469 |
| Servers for 1 km, p99 | 22, 21, 20 | 6, 4, 6 |
| Replicas moved; of those, over 20 s after the height | 133, 159, 128; 9, 1, 1 | 14, 2, 19; **12**, 0, 0 |

An earlier build failed 6,015 calls in a run whose host withheld the cores. Among about 100 simulated servers, [such a surge fails writes](../docs/known-issues.md).

### Servers of full size

Six servers of three cores hold 15 million copies each, with UUIDs and `-Xmx5900m`, as on a machine of 8 GB. They get 5,700 operations a second: the calm phase of `bench/measure dense`, here for 40 s after 55 s of warm-up.
This is **one run, not alternated**. 0.4.0 had heaps of 8 GB, on another machine of the same kind. [The journal](full-size-memory.md) has the parts.

| | Failed | Query p99, ms | Write p99 / p99.9, ms | Server µs | Peak resident size |
|---|---|---|---|---|---|
| 0.4.0 | 393 | 23 | 137 | 1,300 | |
| 0.5.0 | 0 | 2.6 | 12.2 / 18.9 | 629 | 6.3 GB |

## What the fixes of 0.4.0 cost

Three alternating runs each of 0.3.0 and of a development build of 0.4.0, on a machine that ran nothing else: three servers on cores 0-17 with heaps of 6 GB, the load on 18-31, and a million items.
In the first run of 0.3.0 the client refused some reads as `overloaded`. In the other five, no call failed and no answer was wrong. Throughput at saturation was not compared.

```sh
./meander bench load --cluster /tmp/c
./meander bench --cluster /tmp/c --rate 108000 --warmup 15 --duration 20 --no-undo
```

| | Server µs | Client µs | Query p50, ms | Query p99, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| 0.3.0 | 60.5, 62.0, 57.3 | 29.7, 30.1, 27.9 | 1.5, 1.5, 1.4 | 7.6, 6.7, 6.3 | 8.3, 9.3, 8.4 | 60, 28, 25 |
| 0.4.0 | 69.4, 69.4, 64.8 | 33.4, 34.0, 31.6 | 1.9, 2.0, 1.8 | 8.2, 8.6, 8.4 | 11.1, 11.3, 10.7 | 37, 37, 38 |

Most of that is the [witness of each answer](../docs/guarantees.md#paused-machines), for which a query contacts two servers on average, not one. A build from just before it, measured in the same way, took 0 to 4% more server CPU than 0.3.0, and its queries took as long.

## Three servers with six cores each

Version 0.3.0. Three alternating runs with 6 million items: servers on cores 0-17, the load on 18-31, and heaps of 6 GB that are touched at the start. The mix is measured for 8 s after 30 s of warm-up,
with `--clients 7` for 0.2.0. In the first pair of runs the machine's host withheld its cores, for 22 and 98 s in all.

| | Operations a second | Failed | Query p99, ms | Write p99, ms | Server µs | Client µs |
|---|---|---|---|---|---|---|
| 0.2.0, peak mix | 45,000 | 0, 0, 0 | 36, 11, 21 | 373, 89, 121 | 77, 75, 75 | 89, 81, 83 |
| Peak mix | 180,000 | **480,790**, 0, 0 | Time-out, 11.0, 7.7 | Time-out, 82, 74 | 110, 65, 59 | 58, 31, 28 |
| Queries only | 240,000 | **91,975**, 0, 0 | Time-out, 12.8, 10.8 | | 68, 61, 56 | 42, 39, 37 |
| Peak mix, calm | 108,000 | 0, 0, 0 | 9.4, 7.1, 6.7 | | | |
| With a server stopped for 30 ms of every 40 | 108,000 | 0, 0, 0 | 17.7, 8.6, 7.0 | | | |
| With one killed | 108,000 | 0, 0, 0 | 19.5, 9.4, 10.1 | | | |

The targets of 380,000 operations and 400,000 queries a second are **missed**, and so is that of 1.5 times the floor, which is 17.6 µs. The same query costs 22 to 28 µs where one server has two busy threads:
see [the journal](query-threads.md#what-limits-32-cores). A client whose heap is untouched [can fall behind](read-overload.md) at lower rates.

## Against Redis and PostGIS

```sh
taskset -c 6-9 ./meander bench peers --cores 0-5 --redis-server valkey-server --duration 1 --rounds 4 [--values]
```

Version 0.3.0, Valkey 9.1 and PostGIS 3, each [at its best setting](../docs/bench.md#against-redis-and-postgis). One run of each row, with another experiment on other cores.
Server CPU in µs for each operation, in each system's best round. Valkey is cheaper `WITHHASH`, which leaves the client to work positions out.

| UUIDs and values, 2 million items | Meander | Valkey `WITHCOORD` | `WITHHASH` | PostGIS | The best peer over ours |
|---|---|---|---|---|---|
| 10 results | 16.9 | 27 | 20 | 201 | 1.2x |
| 100 results | 33 | 173 | 88 | 468 | 2.7x |
| 1,000 results | 166 | 1,979 | 920 | 2,820 | 5.5x |
| 10,000 results | 1,554 | 13,971 | 9,297 | 29,500 | 6.0x |
| Nearest 20 in 1 km | 27 | 6,688 | 7,125 | 490 | 18x |

The targets with values, of 4x, 12x and 13x, are **missed**.

| Short ids, no values | Meander | Valkey `WITHCOORD` | `WITHHASH` | PostGIS | The best peer over ours | Target |
|---|---|---|---|---|---|---|
| 10 results (a) | 17.5 | 30 | 17 | 161 | 1.0x | 2x: **missed** |
| 100 results (a) | 24 | 184 | 96 | 373 | 4.0x | 8x: **missed** |
| 1,000 results (b) | 42 | 1,406 | 613 | 2,500 | 15x | 20x: **missed**, but met against `WITHCOORD` |
| 10,000 results (b) | 239 | 15,147 | 6,111 | 26,757 | 26x | 30x: **missed**, but met against `WITHCOORD` |
| 100 results through HTTP, with the gateway, not pipelined (b) | 162 | | 82 | 500 | 0.5x | Above 1x: **missed** |
| Durable move, 4,000 in flight (a) | 53 | | | 41 | 0.8x | 60 µs: met, once warm |

(a) 500,000 items, on a machine with a load average of 7 to 9. (b) 2 million items; the fourth round alone, of a run that was stopped before it
reported its checks. In all other rows no answer was wrong. PostGIS has no replica, and we replicate each move twice.

## Conditions, pages, patches, expiry and drops

Version 0.3.0. Searches and patches are from `bench peers --trials 'where.*|page.*|move-p.*'`, in server µs, with answers checked against brute force.

| | Figure | Target |
|---|---|---|
| Nearest 10 of 500,000 items with fields, no condition; three runs on an idle machine | 16.6, 16.2, 18.3 | |
| 30% pass | 22.0, 20.9, 21.7: 1.2x to 1.3x | 1.5x: met |
| 2% pass | 40, 39, 41: 2.2x to 2.4x | 5x: met |
| Against PostGIS with a partial index for the condition, 30% pass (a) | 25 against 217: 8.7x less | 10x: **missed** |
| The same, 2% pass (a) | 38 against 149: 3.9x less | 10x: **missed** |
| Page 50 against page 1, in pages of 10 (a) | 43 against 18: 2.4x | About the same: **missed** |
| A patch of the position against a put (a) | 50 against 53; rounds differ by more | No dearer: met, within the noise |
| `GEOADD` of one member by 200 connections (`bench/measure geoadd`) | 8,800, 12,500 and 15,100 a second as the servers warm; none failed | |

Items without fields or expiry are to cost no more than in 0.2.0. That is **missed**, though fields themselves add only 8 bytes to a block of up to 64 items. The times are
from three alternating runs of `bench peers --peers none --items 500000`, and their cause was not isolated.

| Without fields | 0.2.0 | 0.3.0 |
|---|---|---|
| 100 results, µs | 16.2, 12.3, 11.6 | 18.1, 17.8, 16.5 |
| Nearest 20, µs | 17.5, 15.9, 15.3 | 20.8, 20.1, 18.7 |
| Move, µs | 55, 52, 49 | 87, 58, 52 |
| Live heap for each item of the bench's data, bytes | 209 | 217. About half of the rise should be the [marks](../docs/storage.md) of rows on disk. |

`SERVER_CORES=19-27 LOAD_CORES=28-31 MEANDER_SERVER_OPTS=-Xmx12g bench/measure upkeep`, one run: the peak mix at 50,000 a second, without its searches of all layers. None of 17,416 checked answers was wrong.

| Beside the mix | Query p99, ms | Write p99, ms | Failed | Target |
|---|---|---|---|---|
| Nothing | 6.5 | 35 | 0 | |
| 20,000 items come due each second; about 18,000 went | 8.1 | 473 | 0 | 1.5x: met |
| A layer of 10 million items is dropped, in 6.6 s; the first 5 s | 9.7 | 373 | 2 writes, as `overloaded` | 10 s: met. 1.5x: just met |
| The next 10 s | 4.7 | 161 | 0 | |

With six times `memory.mb` stored, on 8 cores, 500,000 items that came due within 23 s went at about 5,000 a second (one run). One listing of layers in twelve failed meanwhile, as `unavailable`.

## On separate machines

Development builds of 0.5.0, with default settings. Each server has a machine of two cores and 8 GB, 15 million copies with UUIDs, and 950 operations a second of the peak mix from [`bench --shard`](../docs/bench.md#from-many-machines).
The network is a tunnel on the machines' own cores, and their hosts took 5 to 15% of their time. Each figure is of one run, and no checked answer was wrong. [The journal](full-size-run.md) has the builds, the worse runs and the causes.

### 24 servers with 120 million items

| | Failed | Query p50 / p99, ms | Write p50 / p99, ms | Target |
|---|---|---|---|---|
| The [floor](../docs/bench.md#the-floor) | | 1.6 / 9.8 | 4.7 / 20 | |
| Calm | 0 | 4.3 / 20 | 23 / 67 | 1.5 times the floor's p99: **missed** |
| A machine loses power, or is lost | 0 | 4.0 / 22 | 25 / 163 | 3 times: met |
| A zone restarts | 0 | 3.6 / 25 | 25 / 162 | 3 times: met |
| A zone is cut off | 0 | 4.9 / 29 | 37 / 1,330 | 3 times: just met |
| Calm, on a later build and busier hosts | 0 | 5.2 / 27 | 42 / 188 | |
| That build, once a crowd of 32,000 writes a second has spread | **18,020** in the surge's 95 s | 5.6 / 36 | 268 / 1,710 | No failure: **missed** |
| That build, as all restart with empty page caches | **1.28 million**, for over 75 s | | | 10 s: **missed** |

The import took 300 s.

### 400 servers with 2 billion items

**The cluster held the data, and did not carry the peak.** Its one run lasted 200 s, and began on servers that had never searched. So it does not show whether warm servers would carry it.

| | Figure | Target |
|---|---|---|
| The import, in a local order, by 40 to 65 loaders | 18 minutes | 15: **missed** |
| Wrong answers | 0 of 132,994 | None: met |
| Calls answered, of 380,000 a second | 47% at first, 36% with a zone cut off, and 85% after two minutes | All: **missed** |
| Query p99 | Calls failed. The floor's was about 15 ms. | **Missed** |
| Servers that search for 1 km, mean / p99 | 1.6 / 4, in overload | 1.2 / 3: **missed** |
| Three times the peak | At most 339,000 a second were answered | **Missed** |
| CPU for an operation in calm; the repair of a lost machine | Not measured | |

## Writes

The rows marked "shared" ran on a machine that had other work: compare them with each other only. The others had an idle one. All have three servers, each told that it has six cores, and 2 million items.

```sh
meander bench --cluster DIR --items 2000000 --writes-only --write-shares 70,5,0,0 --rate 80000 --no-undo
```

| Moves a second | Version | Server µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 80,000, shared, two windows | 0.2.0, which failed 27,000 | 61, 52 | 346, 299 | time-out, 930 |
| | 0.3.0 | 63, 65 | 25, 31 | 95, 236 |
| 40,000, shared | 0.2.0 | 93 | 32 | 313 |
| | 0.3.0 | 101 | 25 | 72 |
| 90,000, median of three | 0.3.0, with the period fixed at 4 ms | 53 | | 50 |
| 45,000, median of three | The same | 69 | | 29 |

The targets of 25 µs at full load, and a p99 of 15 ms at half of it, are **missed**. Applying a move on three replicas takes 17 µs, and checkpoints and merges 10 more. A write needs all three servers, and
in these runs G1 stopped each for 3 to 13 ms about once a second. Servers of this size now run [ZGC](collector.md). [The journal](write-cost.md) has the parts.

Small servers are **dearer** than in 0.2.0, by more merging of files among other things. These ran the peak mix side by side on the shared machine, with 500,000 items and `-XX:ActiveProcessorCount`:

| Cores a server | Operations a second | 0.2.0, µs | 0.3.0, µs |
|---|---|---|---|
| 1 | 8,000 | 269, 248, 228 | 292, 267, 246 |
| 2 | 14,000 | 160, 153, 156 | 175, 163, 164 |

### Writes when a server fails

The peak mix at 108,000 a second, three runs. No write was refused. In the first run the load's one client refused 184,000 queries that its threads could not start.

| Fault | Write p50, ms | Write p99, s | Longest write, s |
|---|---|---|---|
| None | 10, 11, 10 | 0.05, 0.03, 0.03 | 0.08, 0.05, 0.06 |
| Stopped for 30 ms of every 40, for 8 s | 137, 42, 46 | 1.2, 1.5, 0.8 | 1.7, 2.1, 1.5 |
| Frozen for 5 s | 34, 14, 12 | 1.52, 1.52, 1.53 | 1.74, 1.71, 1.73 |
| Killed | 46, 12, 12 | 1.53, 1.56, 1.52 | 1.75, 1.74, 1.72 |

At 1,000 operations a second the longest write took 1.52 and 1.48 s with a server frozen, and 1.48 s with one killed. The target of 1.5 s is met there, just, and **missed** by 0.25 s under load.
On a machine that starves all its servers, one may still [give up its leads](failing-servers.md#starved).

## Queries when a server fails

`SERVER_CORES=0-4 LOAD_CORES=5-7 RATES=26000 bench/measure faults`, once on each of three machines of 8 cores. Each fault hits one of three servers for 8 s. No call failed.

| | Calm | Stopped for 30 ms of every 40 | Frozen | The 6 s after the thaw | Killed |
|---|---|---|---|---|---|
| Query p99, ms | 4.4, 13.7, 5.3 | 4.6, **180**, 5.6 | 5.3, 11.9, **99** | 6.5, 20.6, 5.0 | 3.7, 10.0, 5.6 |

The target, within 2x of calm, is **missed** in two windows of twelve.

## The stadium

```sh
meander bench --cluster DIR --items 2000000 --rate 120000 --write-share 32 --stadium=cell --stadium-writes 84 --stadium-queries 2 \
    --stadium-at 2 --stadium-until 26 --duration 26 --warmup 18 --no-undo --timeline
```

Version 0.3.0; the present design is measured [above](#a-crowd-among-24-servers). In 10 s, 32,000 writes and 1,600 searches a second shift into one 500 m cell. Then the same crowd goes onto one point (`--stadium=point --warmup 5`). Three servers have six cores each on an idle machine, and the
load runs with generational Shenandoah. Three runs:

| | Cell | Point | Target |
|---|---|---|---|
| Failed calls | 0 | 0 | None: met |
| Searches' p99 at the stadium, settled, ms | 5.6, 6.8, 6.2 | 6.9, 5.5, 6.3 | |
| Seconds of 24 over twice that | **2, 3, 4** | **4, 8, 4** | None: **missed** |
| The worst second's p99, ms | 19, 23, 25 | 110, 148, 179, each the crowd's first second; then 24, 26, 24 | |
| All writes' p99, settled and in the worst second, ms | 50-75; 186-276 | 22-35; 144-176 | |

Calls did fail in the warm-ups: 55,000 to 86,000 each time that the servers were cold, and 32,000 once when only the client was.

## Servers touched by a search

Version 0.2.0. `MEANDER_SERVER_OPTS=-Xmx1500m bench/measure reach`: 30 servers with 20 million items in 30 cities, hedges included. One run. A search now also pings a [witness](../docs/guarantees.md#paused-machines), which `bench` counts and these figures lack.

| | 1 km, mean / p99 | 20 km, mean / p99 | Fullest over the mean |
|---|---|---|---|
| Target | 1.1 / 2 | p99 of 4 | 1.2 |
| After loading | 1.003 / 1 | 1.72 / **5** | 1.08 |
| After adding 3 servers | 1.003 / 1 | 1.88 / **5** | 1.09 |

The 20 km target is **missed** by one server. The new servers caused 127 moves among 1,113 replicas, or 11%, where the target allows 18% of the data. Meanwhile none of 22,540 searches failed, and
the 5,327 checked were right.

`bench placement` runs the planner on a model of 2 billion items. These are the worst of three seeds (ten for 30 cities on 400 servers) at 76b9500;
[the journal](placement.md) sets them beside scattered and contiguous placement.

| Model | 400 servers | 1,000 servers | Target |
|---|---|---|---|
| 600 cities, 1 km, p99 | 1 | 1; **3** while the traffic is new | 2 |
| 600 cities, 20 km, p99 | 4 | 7; 8 while new | 8 |
| 30 cities, 1 km, mean | **1.56** (eight seeds give 1.34-1.40); **2.17** while new | **2.49**; **2.90** while new | 1.5 |
| Data copied for 10% more servers | 12.1-13.5% | 14.0-16.7% | 18% |

With 30 cities, that planner spread hot downtowns to keep every server under twice the mean work. The present one spreads a crowd only when its servers lack room, and has no separate figure for new traffic. On 1,000 servers a downtown circle holds more items than a server.

## A wide search with a slow server

Version 0.2.0. `SERVER_CORES=10-23 LOAD_CORES=24-27 MEANDER_SERVER_OPTS=-Xmx512m bench/measure fan-out`, one run: 100 searches of 20 km a second, on 30 warmed servers.
Each returns 13,000 items from about 10 of them. In alternate windows of 10 s, one server is stopped for 30 ms of every 40.

| Window | 1 | 2 | 3 |
|---|---|---|---|
| p99 with none slow, ms | 11.4 | 10.0 | 9.6 |
| p99 with one slow, ms | 10.9 | 8.0 | 7.8 |

No search failed, and the target of 2x is met.

## Large answers

`SERVER_CORES=0-3 LOAD_CORES=4-5 STREAM_CORES=6-7 bench/measure stream`, once, on a machine of 8 cores: 5 million items with their values as one answer, to a client with a heap of 256 MB.

| | Figure | Target |
|---|---|---|
| Items a second | A median of 3.3 million; 1.4 million for a JVM's first stream | 3 million: met once warm |
| Client CPU, checking included | 0.49 µs an item | |
| A server's resident memory | The same before and after, with its heap already at its limit | Flat: met |
| p99 of 5,000 nearest queries a second from another process, alone and beside the streams | 2.6 and 5.1 ms | Within 2x: just met |

## Memory and restarts

`SERVER_CORES=0-7 LOAD_CORES=8-9 MEANDER_SERVER_OPTS=-Xmx8g bench/measure memory`: 15 million copies on each server, with 144 bytes of
id and value on average. The table and the paragraph under it are of 0.2.0: two runs, the first beside other experiments, one of which shared its cores for a while.

| | Figure | Target |
|---|---|---|
| Live heap for each copy beyond its id and value, 45 s after loading | 67 bytes (3,033 MB in all) | 100: met |

By earlier measurements of the parts, a copy takes about 30 bytes [on the ground](packs.md), or 41 with random ids, and 38 [in its home](home-rows.md). The process holds more than
its live heap: 7 to 8 GB after the load, with this limit.

In 0.5.0 a copy with a UUID and a value of 131 bytes takes [232 bytes in all](full-size-memory.md). Ten minutes of the peak mix at this size have not been measured; [40 s have](#servers-of-full-size).

A restarted server of 0.5.0 with 15 million copies had loaded its ranges, and was ready, after 15 to 19 s, which **misses** the target of 3 s. At 950 operations a second no call failed, but the first second's searches waited: p50 3.7 to 5.9 s, p99 7.4 to 9.8 s.
These are [three runs of one server](cold-start.md), on three cores of a busy machine.

## Ground larger than memory

```sh
SERVER_CORES=0-17 LOAD_CORES=18-29 MEANDER_SERVER_OPTS=-Xmx1g RATES="2000 6000 12000" bench/measure cold
```

Version 0.3.0, on G1. In single runs on a busy machine, 0.5.0 takes [5 to 19% more CPU](full-size-memory.md#result) to read ground from disk. Three servers share one disk. Each has 2 million items of one layer, with values of 1 KB and random ids, which is eight times its `memory.mb` of 257. Traffic is
spread evenly, and the runs are dropped from the page cache several times a second. One run, on an otherwise idle machine; no checked answer was wrong.

| | A second | p50, ms | p99, ms | Server µs | Target |
|---|---|---|---|---|---|
| Nearest 20, just after loading | 2,000 | 2.8 | **12.4** | 1,440 | p99 of 10 ms: **missed** |
| Nearest 20 | 2,000 | 3.5 | **13.9** | 1,490 | The same: **missed** |
| Nearest 20 | 6,000 | 17 | 72 | 1,070 | |
| Nearest 20 | 6,040 of 12,000; the rest failed | 1,050 | 10,000 | 1,560 | Half of what the disk allows: **missed** |
| Moves | 2,000 | 6.3 | 16.1 | 2,010 | Within 2x of memory, none refused: met |
| Moves, in memory, of 500,000 items with the usual values | 2,000 | 5.1 | 11.9 | 1,110 | |

- The disk gives 91,000 random reads of 4 KiB a second, or 77,000 of 16 KiB (`fio --direct=1`, 64 threads). At four reads a search that allows about 20,000, which is 3.3 times the ceiling here.
  Of the servers' processor time, a quarter is in the reads themselves, a tenth in building pages, and an eighth in the collector. The cores were not all busy; what bounds the rate is not established.
- A server's resident size was 1,280 MB: its heap's limit and 256 MB, for 283 MB of live heap. Pages are on the heap, so the target of `memory.mb` plus a constant is **missed**.
- Its folder took 2,532 MB, for 2,160 MB of items.
- With everything in memory, queries at 60,000 a second took 50, 48 and 44 µs of server time, against 46, 48 and 39 just before ranges had pages. The medians are 4.7%
  apart, which is within the target of 5% and within the noise. Other changes lie between the two versions.

## Import

`SERVERS=3 ITEMS=6000000 bench/measure import`: rows of CSV with random ids and 128-byte values go into fresh servers. Three alternating runs on 32 idle cores.
An import returns once its ranges are in memory. That of 0.4.0 returned sooner, so its figures leave the loading out.

| | Rows a second |
|---|---|
| 0.4.0 | 196,000, 271,000, 265,000 |
| 5749ff61, a development build of 0.5.0 | 314,000, 345,000, 321,000 |

That build lacks [pacing](bulk-inserts.md#pacing), which slows an import for the sake of other callers. With it, imports have not been timed on idle cores.

The target of a million is **missed**, by a factor of three. Each server's loop takes 2.2 µs a row, and the one shared disk would allow 880,000: see [the journal](bulk-inserts.md).
Nine servers took 243,000 to 446,000 a second with 0.2.0, by machine, and have not been timed since.

## Export

Three servers, with the items of an import, to a CSV file that is synced. Each export's ids were compared with the import's, except in the first runs of a series. Uncached means that `memory.mb` is an eighth of the data, and the
runs are kept out of the page cache. `bench/measure export` does both.

| Items a second; the target is 500,000 | Cached | Uncached |
|---|---|---|
| 3 million items, on a shared 32-core machine with a load average of 60 to 110 | 664,000, 786,000, 692,000, 543,000 | 548,000, 527,000, **403,000** |
| 8 million, on a machine whose host was short of CPU, with text still formatted on one thread | 531,000 | **447,000** |

[Backups](backup.md#figures) are faster, as they write no text.

## Homes larger than memory

`ITEMS=4000000 bench/measure homes`, once, on a whole 32-core machine: moves of small items with random ids, spread evenly. Cold means 57 MB of `memory.mb` for about 240 MB of homes and more of ground, and
runs that are kept out of the page cache. No write failed.

| Moves a second | In memory: p50, p99 | Cold: p50, p99 |
|---|---|---|
| 2,000 | 5.0, 13.6 ms | 8.3, 18.4 ms |
| 10,000 | 5.3, 17.5 ms | **60, 157 ms** |

The target of twice the latency in memory is met at 2,000 and **missed** at 10,000, where the three servers ask one disk for about 60,000 blocks a second. Gets were not timed.

## Overload

Servers on four cores and one client on four, with the mix's queries. [The journal](read-overload.md) has the method.

| | Figure | Target |
|---|---|---|
| Calls answered at about three times capacity, nine runs on three machines | 90% of capacity or more in eight, **82%** in one; items likewise | 90% |
| A client that starts cold into about half of its capacity, nine runs | Six fail no call; **three refuse 9% to 16%** of the first 6 s | None: **missed** |

## Other calls

[The gateway's journal](gateway.md) times every HTTP and Redis call. ZCARD asks the homes for their counts and reads no ids: from Java, counting a
million items takes 0.9 ms. These figures are of 0.1.0.

## An idle server

`bench/measure idle`, once, on a machine of 8 cores: with 5 replicas a server uses 147 MB and **4.4%** of a core, and with 553 it uses **4.0%**. The target of 200 MB is met, and that of 2% is **missed**; 0.2.0 used 2% to 2.6%.

## Scale

Version 0.2.0. One run at each size, on virtual machines in three zones with the default settings. Each server has 500,000 items and
950 operations a second of the peak mix, from `bench --shard` on separate machines of three cores ([method](../docs/bench.md#from-many-machines)).
The heaps are 2 to 2.5 GB, touched at the start, with generational Shenandoah. The network is a tunnel that runs on the machines' own cores, and takes
more of them than the servers do. Its round trip is a TCP handshake from a load machine during the run. A failed operation counts as 10 s.

### 400 servers at the full peak

Three servers to a machine of four cores hold 200 million items, and 60 machines send 300,000 queries and 80,000 writes a second for five minutes.
From second 30, 40% of the writes and 0.5% of the queries shift into one 500 m cell within 30 s, and stay.

```sh
meander bench --join HOST:PORT --items 200000000 --shard $I/60 --clients 1 --no-undo --start-at $T --warmup 30 --duration 330 \
    --rate 380000 --rate-at 300=380000,330=760000 --checks 1800 \
    --stadium cell --stadium-at 30 --stadium-ramp 30 --stadium-queries 0.5 --save shard-$I.json
```

| Seconds | Event | Failed | Query p50 / p99, ms | At the stadium, p99 | Write p50 / p99, ms | Longest write, s | Round trip p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| 0-30 | Calm | 0 | 2.0 / 21 | | 21 / 92 | 0.6 | 1.4 / 21 |
| 30-118 | The stadium | 0 | 2.0 / 21 | 43 | 23 / 62 | 2.3 | 1.4 / 16 |
| 118-168 | The machine that leads its busiest range loses power for 10 s | 0 | 2.3 / 30 | 71 | 26 / 209 | 3.4 | 1.5 / 22 |
| 168-220 | So does the control leader's | 0 | 2.3 / 30 | 71 | 26 / 68 | 2.3 | 1.5 / 20 |
| 220-253 | A zone of 132 servers is cut off | 0 | 2.6 / 26 | 60 | 32 / 2,015 | 5.4 | |
| 253-300 | It is back | 0 | 2.5 / 28 | 65 | 29 / 209 | 1.7 | 1.6 / 16 |

None of the 90 million queries and 24 million writes failed, and all 547,827 checked answers were right. The longest query took 3.2 s. The servers' machines were
32-64% busy (median 53%, JVMs 20%), and the load's 57%. The cluster formed within 15 s, and took its items in 112 s with the layout, the fullest server at 1.15 times the mean.

### Against the targets

The same events, for five minutes, also ran on 48 servers, two to a machine of four cores. Then the load rose evenly, for 120 s on 48 servers and 30 s on 400, so
the highest rates were held for ten seconds and for one.

| | 48 servers | 400 servers | Target |
|---|---|---|---|
| Operations a second | 45,600 | 380,000 | |
| Failed queries / writes | 0 / 6, refused as the zone returned | 0 / 0 | No query: met |
| Query p50 / p99, ms | 1.1 / 6.0 | 2.2 / **26** | p99 of 10: **missed** at 400 |
| Round trip p50 / p99 before the cut, ms | 0.9 / 2.7 | 1.4 / 19 | |
| Servers' machines busy (JVMs), median | 34% (13%) | 53% (20%) | |
| Servers for a query, mean / p99 | 1.02 / 2 | 1.11 / 2 | |
| Servers for everything within 1 km, hedges included | 1.8 / **4** | 2.0 / **5** | p99 of 3: **missed** |
| Highest rate with query p99 within 10 ms | 236,000, or 5.2 times its peak | None tried | 3 times: **missed** at 400 |
| Highest rate with no failure | 276,000, the most tried | 575,000, or 1.5 times the peak, at a p99 of 92 ms | |
| That, for each server / each core | 5,700 / 2,900 | 1,440 / 1,070 | |

Twelve servers, set up like the 48 but at 9aa1fba and on busier hosts, carried 4,900 a second each without failure. So the target, that a server among 400 carries 85% of that, is met
at 48 and **missed at 400, with 29%** (44% for each core). There the failures named the servers of a few machines, and the round trip's p99 had reached 163 ms.

**1,000 real servers have not served the peak.** At 580f519 they formed a cluster within 15 s, and then failed to lay out an import. That failure was
[reproduced and cured in the simulator](slow-control.md), but not tried again on machines. [The simulated thousand](simulated-scale.md) has the control range's cost, and
[the journal](scale.md) the earlier and failed runs. On one busy machine, at f69473f, 100 server processes formed a cluster in 25 s on ten cores, and an idle one was ready in 1.3 to 1.5 s.

## Late builds of 0.5.0

The scenes and the method are those of [the release](../docs/performance.md#the-main-job). The busy scene's build is 213f73f4.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Withheld, s | Under 13, under 13, **620** | The same | |
| At 108,000: query p50, ms | 2.03, 1.92, 3.57 | 0.55, 0.51, 2.35 | 0.5: narrowly **missed** |
| Query p99, ms | 11.9, 8.8, 20.9 | 2.8, 2.2, 15.8 | 3: met in these two quiet runs |
| Write p50, ms | 24, 21, 59 | 14, 11, 56 | 5: **missed** |
| Write p99, ms | 176, 65, 293 | 44, 32, 153 | 15: **missed** |
| Server µs | 81, 73, 84 | **124, 115, 105** | |
| Client µs | 34, 33, 40 | **61, 62, 48** | |
| At 180,000: failed calls | 0, 0, 109,687 | 0, 0, 0 | |
| Query p99, ms | 12.2, 11.2, T | 6.1, 5.2, 11.3 | 10 at 360,000: **missed** |
| Server µs | 65, 64, 68 | **83, 81, 77** | 35: **missed** |
| Client µs | 32, 32, 40 | **41, 42, 39** | 18: **missed** |
| At 240,000: failed calls | 0, 32,324, 1.3 million | 13,791, 0, 911,905 | |
| Query p99, ms | 31, T, T | 111, 27, T | |
| Server µs | 64, 65, 69 | 68, 68, 71 | |

The stadium's build is 9f5f40d0. Its figures cover all 90 s, the crowd's arrival included.

| Stadium | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Withheld, s | **437**, 3, 1 | **172**, 3, 11 | |
| Failed calls | 0, 0, 0 | **1,841**, 0, 0 | None: **missed** in one |
| Query p50, ms | 2.77, 2.37, 2.34 | 0.80, 0.49, 0.51 | |
| Query p99, ms | 14.7, 11.2, 10.7 | 6.6, 5.3, 3.8 | 1.2 times the thin scene's: **missed** |
| The same at the stadium | 30.5, 24.3, 23.4 | 17.0, 10.7, 7.5 | Twice the thin scene's: **missed** |
| Write p50, ms | 67, 40, 36 | **97, 50, 56** | |
| Write p99, ms | 301, 174, 358 | **1,409, 733**, 245 | |
| Write p99.9, ms | 528, 297, 836 | **2,146, 1,130**, 446 | |
| Server µs | 406, 423, 432 | 369, 374, 374 | |
| Client µs | 51, 48, 48 | **67, 68, 69** | |
| Servers that a search of 1 km asks, with witnesses: mean | 2.86, 2.82, 2.81 | 2.54, 2.55, 2.51 | |
| The same, p99 | 22, 20, 20 | 9, 9, 7 | 7: **missed** in two |
| Replicas moved | 204, 168, 135 | 27, 20, 15 | |
| Of those, in the last 20 s | 27, 6, 1 | 13, 6, 7 | None: **missed** |

**At the stadium, 0.5.0 searches faster than 0.4.0 and moves far fewer replicas, but its writes wait longer.** In its spoilt run calls failed, which they did not in that of 0.4.0.

## The busy scene of 0.5.0

The build is 66eafd35.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Withheld, s | **64**, 15, 2 | **81**, 5, 3 | |
| At 108,000: query p50, ms | 2.22, 2.10, 1.86 | 0.76, 0.52, 0.57 | 0.5: **missed** |
| Query p99, ms | 15.5, 11.6, 10.6 | 4.8, 2.1, 2.5 | 3: met in the quiet runs |
| Write p50, ms | 31, 26, 20 | 22, 12, 20 | 5: **missed** |
| Write p99, ms | 213, 78, 75 | 65, 32, 57 | 15: **missed** |
| Server µs | 82, 77, 73 | **123, 117, 120** | |
| Client µs | 37, 36, 32 | **59, 63, 62** | |
| At 180,000: failed calls | 0, 0, 0 | 0, 0, 0 | |
| Query p99, ms | 14.4, 16.5, 13.7 | 6.8, 5.7, 6.1 | 10 at 360,000: **missed** |
| Server µs | 70, 74, 70 | **80, 82, 83** | 35: **missed** |
| Client µs | 36, 36, 35 | **42, 43, 42** | 18: **missed** |
| At 240,000: failed calls | 881,145, 794,369, 541,440 | 424, 212,332, 35,750 | |
| Query p99, ms | T, T, T | 42, T, T | |
| Server µs | 75, 76, 71 | 68, 73, 69 | |

**Below saturation, 0.5.0 uses more CPU than 0.4.0.** It [wakes more threads](read-latency.md#the-price) so that calls wait less. At saturation the two cost about the same.
The highest rate with a query p99 within 10 ms is about 200,000 a second. [The journal](mid-load-cpu.md) sets what is left against the hardware's limits.

Builds shortly before it had [three](#late-builds-of-050) and [three](baseline.md#against-050) more runs. The worst quiet one had a query p99 of **4.0** ms at 108,000, and **14.6** at 180,000.

## 0.5.0 on separate machines

These are single runs with default settings. Each server has 15 million copies with UUIDs, and 950 operations a second of the peak mix from [`bench --shard`](../docs/bench.md#from-many-machines) on other machines.
The network is a tunnel that runs on the machines' own cores, and their processors differ by up to a factor of two. [The journal](full-size-run.md) has the earlier and worse runs.

### 400 servers of 0.5.0

The build is 774099fc. Two servers share a machine of five cores and 20 GB. Each is told that it has two cores, and has the heap of a machine of 8 GB. The load came from 108 machines.
The hosts took 9% of the machines' time on average, and half of it from the worst.

```sh
meander bench --join HOST:PORT --items 2000000000 --random-ids --shard $I/108 --no-load --no-undo --start-at $T --warmup 40 --duration 695 \
    --rate 190000 --rate-at 10=190000,20=285000,30=285000,45=380000,645=380000,655=570000,675=570000,685=760000 --checks 1800 \
    --stadium cell --stadium-at 420 --stadium-ramp 30 --stadium-until 510 --stadium-queries 0.5 --save shard-$I.json
```

**The cluster carried 380,000 operations a second for ten minutes. Of 228 million calls, 62,525 failed, and none of 1.1 million checked answers was wrong.**
Nine in ten of those failures were on four load machines, of which three lost up to half of their time to their hosts. The last two columns leave those four out.

| Seconds | Event | Failed | Query p50 / p99, ms | Write p50 / p99, ms | Without the four: failed | Query p99, ms |
|---|---|---|---|---|---|---|
| | The [floor](../docs/bench.md#the-floor), on the median of 54 load machines | | 3.1 / 30 | 7.2 / 62 | | |
| 45-160 | Calm | 965 | 4.0 / 64 | 25 / 124 | 0 | 40 |
| 160-230 | A machine loses power for 10 s | 895 | 4.0 / 56 | 25 / 134 | 0 | 38 |
| 230-350 | A machine is lost for good | 48,206 | 4.5 / 549 | 29 / 406 | 0 | 41 |
| 350-420 | A zone of 132 servers is cut off for 30 s | 4,981 | 5.1 / 94 | 37 / 1,360 | 4,745 | 78 |
| 420-550 | The stadium takes 40% of the writes | 32 | 4.2 / 72 | 32 / 438 | 18 | 50 |
| 550-645 | A zone of 134 servers restarts at once | 7,446 | 6.4 / 206 | 44 / 582 | 1,569 | 70 |
| 655-675 | 1.5 times the peak | 5,934 | 6.6 / 449 | 45 / 453 | 18 | 75 |
| 685-695 | Twice the peak | 25,255 | 12 / 4,194 | 69 / 1,450 | 483 | 1,098 |

| | Figure | Target |
|---|---|---|
| Wrong answers; failed calls | None; 0.027% | None: met; **missed** |
| Query p99 in calm, over the floor's | 2.1 times. The median load machine had 22 ms. | 1.5: **missed** |
| The same through the events | 1.9, 18, 3.1, 2.4 and 6.9 times; without the four, 1.3 to 2.6 | 3: **missed** in three of five |
| Servers that search for 1 km in calm, mean / p99 | 1.01 / 1 | 1.2 / 3: met |
| A server's CPU for an operation | 570 µs, against 670 among 24 such servers on busier hosts | 1.2 times: met |
| The import, in a local order, by 54 loaders | 14 minutes | 15: met |
| A lost machine's replicas, which were two servers' | Whole after 100 to 107 s, of which 30 are `repair.after-ms` | 90 s: **missed** |
| The highest load with no failure | None. At twice the peak, 0.3% of the calls failed. | 3 times: **missed**, and not tried |

The load machines give first. One call takes about 3.3 packets, and their tunnels carried about 21,000 a second. The servers' machines were 54% busy at the peak, and 64% at 1.5 times that.

### 24 servers of 0.5.0

The build is 8855c593. Each server has a machine of three cores, of which the hosts took about 5%. 0.4.0 ran on such machines on another day. None of 104,591 checked answers was wrong.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| The floor: query p50 / p99, ms | | 2.3 / 19 | |
| The import, s | 236 | **335** | |
| Calm: failed calls | 0 | 0 | None: met |
| Query p50 / p99, ms | 3.4 / 27 | **3.6 / 52**, with one slow load machine | |
| Write p50 / p99, ms | 19 / 103 | **26 / 142** | |
| The largest folder, GB | 11.4 | 7.3 | 8: met |
| The stadium: failed calls | 16,737, until the run ended | 1,692 writes while it built up, and none after | None: **missed** |
| Query p99 once it stands, of all and at the stadium, ms | T | 49, 79 | 1.2 and 2 times calm: met, but calm was poor |
| Write p50 / p99 once it stands, ms | 170 / 2,200 | 175 / 508 | |
| Servers asked for 1 km, p99 | 19 | 6 | 7: met |
| Replicas moved | 315 | 22, of which 10 came 50 s after the load levelled off | None after 20 s: **missed** |
| A zone restarts: failed calls; query p99, ms | 0; 50 to 80 | **407; 104** | Twice calm: at the limit |
| All restart: failed calls; for how long after the start | 807,065; 70 s | 766,385; **78 s** | 10 s: **missed** |

On machines this small, 0.5.0 is better than 0.4.0 only at the stadium and on the disk. [The journal](full-size-run.md#the-last-24-machines) says what is known of the causes.

## Last measured on 0.5.0

The machine ran nothing else, and 0.4.0 and 0.5.0 took turns. [Performance](../docs/performance.md#the-main-job) has the scenes.

### Dense

The build is 6951aa36. In the third run of 0.4.0, 843 s were withheld, and in the others under 6.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| The import, s | 144, 139, 141 | 119, 133, 116 | |
| Calm: failed calls | 0, 0, 0 | 0, 0, 0 | None: met |
| Query p50, ms | 1.09, 0.76, 2.78 | 0.40, 0.42, 0.39 | |
| Query p99, ms | 15.7, 12.0, 25.3 | 1.63, 1.70, 1.57 | 3: met |
| Write p99, ms | 82, 68, 177 | 14.0, 15.2, 14.2 | 15: met in two |
| Write p99.9, ms | 196, 180, 307 | 19, 22, 19 | 50: met |
| Server µs | 1,167, 909, 1,143 | 573, 607, 560 | 1.2 times the thin scene's: met |
| Client µs | 145, 140, 157 | **165, 170, 159** | |
| The largest folder, GB | 11.2, 13.2, 12.4 | 5.3, 5.4, 5.3 | 8: met |
| The largest process, GB | 6.6, 6.4, 7.0 | **7.6, 8.1, 8.5** | |
| With the stadium's crowd: failed calls | 23,403, 6,235, 968,890 | 0, 0, 0 | None: met |
| Query p99, ms | 208, 26, T | 2.7, 2.9, 2.8 | 1.2 times calm: **missed** |
| The same at the stadium | 954, 34, T | 4.3, 4.5, 4.5 | Twice calm: **missed** |
| Write p99, ms | T, 403, T | 57, 109, 61 | |
| Replicas moved; of those, in the last 20 s | 87, 48, 94; 21, 0, 42 | 3, 3, 3; none | None late: met |
| All are killed and started: seconds with failed calls | 39, 47, 41 | 19, 21, 18 | 10: **missed** |
| Failed calls | 120,867, 145,513, 126,617 | 64,357, 72,654, 54,049 | |

These runs were under ZGC, which takes the whole heap that it is given. With the default heap of a machine of 8 GB, the same data takes [6.3 GB in all](full-size-memory.md).

### Import, and the other doors

`bench/measure doors`, with three servers and 4 million rows of CSV. An import of 0.5.0 returns once its ranges are in memory, which that of 0.4.0 did not wait for.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Import, thousands of rows a second | 207, 229, 259 | 370, 365, 381 | 1,000: **missed** |
| The same file again | 211, 231, 233 | 268, 263, 262 | |
| `meander get` from a checkout, s | 0.82, 0.84, 0.77 | 0.64, 0.62, 0.69 | 0.3: **missed** |
| Export of a layer of 840 items, s | 6.6, 6.3, 6.0 | 0.87, 0.89, 1.0 | |
| A Redis pipeline of 1,000 commands that alternate `GEOADD` and `GEOPOS`, s | 1.73, 1.64, 1.33 | **1.89, 1.99, 2.27** | |
| An HTTP search with about 110 results: the servers' µs, without the gateway's | 123, 123, 120 | 132, 119, 131 | 80: **missed** |

Each server's loop takes [1.8 µs for a row](bulk-inserts.md) of an import. On three busy cores, importing a file again took a fifth longer than on 0.4.0, in single runs. The pipeline runs one command at a time, with [the same messages and syncs](lone-write.md) as in 0.4.0. ZGC explains about 5% of its time, and the rest of the gap is not explained.

### Data that is larger than memory

With ground of eight times the memory, a search or a move takes the same CPU as on 0.4.0, and 2 to 23% more just after a load. Those are [three short runs each](cold-ground.md) of `bench/measure cold`, on a busy machine.

### The feed, watches and fences

| | Figure | Target |
|---|---|---|
| `bench/measure feed`, beside the mix at 108,000 a second: from a write's acknowledgement to its change, p99 | 24, 24, 26 ms | 20: **missed** |
| One consumer's rate beside that mix | 218,000, 209,000, 195,000 a second | 500,000: **missed** |
| Server µs with nothing recorded; with layers recorded and no consumer | 122, 122, 120; 119, 118, 117 | 5% more at most: met |
| `bench watch`: 10,000 watches on one gateway, beside the mix at 108,000 a second (a) | Event p99 of 12, 13, 11 ms, none missed | 10,000, and 20 ms: met |
| `bench watch --fences`: a million fences (a) | 68,000, 59,000, 69,000 moves a second, none missed. Event p99 of 1.2, 1.0, 0.9 s. | 80,000: **missed** |

(a) Of 9f5f40d0, with 3, **261** and 10 s withheld. Beside the watches, the mix's write p50 was **43, 67 and 46 ms**, against 11 to 21 in that build's other runs.

The journal has more on [the feed](change-feed.md#figures) and on [watches](watches.md#figures). It also has the figures of [tiles](counts-by-cell.md#figures).

## On the way to 0.7.0

### Busy at 58ee420b

The build is 58ee420b, after `meander prepare`, in turns with 0.6.0.

| | 0.6.0 | 0.7.0 | Target |
|---|---|---|---|
| Withheld, s | 12, 1, 2 | 10, 2, 3 | |
| At 108,000: failed calls | 0, 0, 0 | 0, 0, 0 | |
| Query p50, ms | 0.63, 0.51, 0.53 | 0.42, 0.39, 0.42 | 0.3: **missed** |
| Query p99, ms | 3.3, 2.1, 2.7 | 2.1, 2.4, 2.0 | 1.5: **missed** |
| Write p50, ms | 18, 11, 29 | 7.1, **18**, 24 | 3: **missed** |
| Write p99, ms | 49, 39, 113 | 31, **137**, 56 | 10: **missed** |
| Server µs | 126, 116, 111 | 106, 96, 95 | |
| Client µs | 62, 63, 61 | 63, 61, 61 | |
| At 260,000: failed calls | 312,690, 43,381, 205,306 | 0, 0, 0 | |
| Query p99, ms | T, T, T | 6.8, 7.0, 7.6 | 10 at 400,000: **missed** |
| Write p50, ms | 186, 108, 151 | 24, 27, 30 | |
| Server µs | 69, 64, 67 | 56, 57, 57 | 38: **missed** |
| Client µs | 36, 36, 37 | 32, 32, 33 | 22: **missed** |

The highest rate with a query p99 within 10 ms is over 260,000 a second, and was not searched for. Below saturation, servers and clients [wake more threads](read-latency.md#the-price) so that calls wait less, and so use more CPU for each.
[The journal](where-the-time-goes.md#the-busy-scene-again) says where the time goes.

### Thin and the stadium at c0a7dd29

The build is c0a7dd29, on the way to 0.7.0. Each column is one run, with 10 s withheld, and was not taken in turns with an earlier release. The stadium followed the thin scene on the same servers, and its figures cover all 90 s, the crowd's arrival included.
Its planner was a [trial](crowds-that-stay.md#a-second-try) that spreads a crowd later than the product's does. In a shorter run the product's moved 15 replicas, 8 of them late, and asked 9 servers.

| | Thin | Target | Stadium | Target |
|---|---|---|---|---|
| Failed calls | 0 | | 0 | None: met |
| Query p50, ms | 0.44 | | 0.50 | |
| Query p99, ms | 2.8 | 2.5: **missed** | 4.5; at the stadium 8.5 | 1.5 times the thin scene's: **missed** |
| Write p50, ms | 5.6 | 3: **missed** | 40 | 8: **missed** |
| Write p99; p99.9, ms | 17; 23 | | 237; 469 | 30: **missed** |
| Server µs | 682 | 350: **missed** | 374 | |
| Client µs | 124 | | 64 | |
| Servers that a search of 1 km asks, with witnesses: mean; p99 | 2.5; 5 | | 2.6; 7 | 4: **missed** |
| Replicas moved; of those, in the last 20 s | | | 18; 2 | None late: **missed** |

The 24 servers share one disk, on which a sync takes 0.8 ms, and 1.3 at the stadium. Six servers of three cores, with the thin scene's load each, take 4 ms for a write. [The journal](a-writes-timeline.md) says where a write waits.

### Overload before the cache

There are 48 clients, and each figure is one run on an idle machine. *Failing* lasts until the last second in which over 1% of the calls that were due failed, and + means that the watching ended first. No checked answer was wrong, and no server ended.

```sh
ZONE_CORES='0 1 2' LOAD_CORES=3-10 SHARDS=2 CLIENTS=24 CAPACITY=32000 WARM=45 AFTER=6 bench/measure overload few peak load:1.5 load:3 load:5
ZONE_CORES='0-3 4-7 8-11' LOAD_CORES=12-31 SHARDS=6 CLIENTS=8 CAPACITY=70000 WARM=80 AFTER=9 bench/measure overload many load:1.5 load:3 calm zone
```

| Servers | Offered a second | Queries + writes that succeed | p99 of the answered queries, ms | Failing afterwards, s |
|---|---|---|---|---|
| Target | | 0.9 of the peak | 100 | 2 |
| 3 of one core, whose peak is 19,500 + 5,200 | 48,000 | 25,700 + 10,100 | **651** | 1 |
| | 96,000 | 23,100 + 16,500 | **133** | 1 |
| | 160,000 | 26,200 + 18,400 | **156** | 1 |
| The same, with clients of 0.6.0 | 37,500 | **8,400** + 7,900 | | 2 |
| | 100,000 | **9,600** + 21,000 | | 2 |
| 24 of half a core, whose peak was not measured | 105,000 | 57,000 + 15,200 | **358** | 1 |
| | 210,000 | 58,700 + 17,900 | **420** | 2 |

At 35,000 a second, the 24 failed **12,374 calls** in the 15 s for which a zone was dead, and 19 as it returned. The target is none.
The build is that of 7775044c6 but for small mends, before servers had [a cache](../docs/cli.md#start-up). The clients of 0.6.0 met a later one. [A later run of the 24](what-the-windows-leave.md#a-shorter-wait-for-reads-lost), with the cache and a client that was not kept, was far worse. Which of the two caused that is not known.

Pauses and restarts were last run with f3b53540. After a pause of all for 8 s, the three failed calls for 1 s, at 17,500 a second. The 24 were offered 52,000, which was over nine tenths of what they could carry then. They failed calls for **13+ s** after the pause, and for **39+ s** after a restart of all.
In the dense scene, with its calm cut to 20 s and without the stadium, the same build failed calls in 14 seconds after a restart of all, 57,876 in all. The servers were ready after 16 s.

Servers have since been given [a cache](../docs/cli.md#start-up), and the restarts have not been run again in full. Smaller restarts of all under load, with no wrong answer:

| Servers | Calls a second | Failed calls: without the cache, under ZGC; now | Ready, s: likewise | Runs |
|---|---|---|---|---|
| 3 on two cores, with 600,000 items | 10,000 | 425,000 and 398,000; 252,000 and 237,000 | 38 and 29; 21 and 18 | [Side by side](cold-code.md#what-each-part-gains), with over 70 s withheld |
| 3 of one core, with 4 million items | 2,000 | 16,000; 4,000 to 13,000 | 15; 13 to 16 | [One and three](starting-under-load.md#on-real-processes), on a busy machine |

### The rounds of shapes, routes and lookups

#### Shapes

`meander bench zones --rounds 6`: the [lookup](../docs/shapes.md#lookups) of a point among 100,000 zones, 2.8 of which contain it on average. The build is shortly before 0.7.0, and PostGIS is 3.3.2 on PostgreSQL 15.
The servers had four cores and the client four, while the machine's other cores were busy. These are the median and the range of one run's rounds, in µs.

| | Meander | PostGIS | Target |
|---|---|---|---|
| Servers, pipelined | 19 (17 to 25) | 60 (52 to 69) | A fifth: **missed** |
| Servers, one call at a time | 34 (29 to 38) | 96 (89 to 100) | |
| Client, pipelined | **18** (16 to 21) | 4 (3 to 5) | |
| Client, one call at a time | **51** (46 to 55) | 35 (32 to 36) | |

Loading took 19 s, against 11. [The journal](shapes.md#at-size) has a million shapes, and an outline of 32,000 vertices.

#### Order and routes

`meander bench ranks --rounds 4`: [the best by a field and the items along a route](../docs/searches.md#the-best-by-a-field), among a million shops. The builds and cores are as for shapes. These are the median and the range of one run's rounds, in µs of CPU a call.

| | Meander's servers | PostGIS | Meander's client | PostGIS's client |
|---|---|---|---|---|
| The best 20 within 2 km | 101 (96 to 117) | 3,960 (3,670 to 4,730) | 70 (65 to 73) | 112 (95 to 198) |
| All within 100 m of a 10 km route, about 3,750 | 2,110 (1,980 to 3,080) | 42,000 (38,800 to 44,500) | 2,590 (2,540 to 2,680) | 3,160 (2,910 to 3,660) |
| The first 20 of those | 179 (158 to 199) | 29,000 (25,800 to 32,300) | 122 (109 to 144) | 343 (273 to 419) |

The target was a fifth of PostGIS's CPU. [The journal](order-and-routes.md#cost) has the queries that were tried for it.

#### Lookups by field

`meander bench lookups --rounds 3 --duration 4`: the [lookup](../docs/lookups.md) of one user's five bikes among a million, on three servers. The build is shortly before 0.7.0. Servers and client shared eight cores, while the machine's other cores were busy.
These are the median and the range of one run's rounds, in µs of CPU. No bike had moved since it was indexed; those that have take a request to their homes too.

| | Servers | Client |
|---|---|---|
| Lookup | 184 (174 to 187) | 187 (182 to 193) |
| A search of the whole world with the same condition | 13,800 (13,000 to 14,700) | 6,870 (6,700 to 7,700) |
| PostgreSQL 15 with a B-tree | **43** (38 to 44) | **14** (13 to 15) |

A move took the servers 94 µs (87 to 100), and a put that changes the value 268 (257 to 317). Building the index took 6.7 to 9.3 s, against PostgreSQL's 0.8. [The journal](lookups.md#what-the-first-reader-cost) has more.

### The ceilings against Valkey and PostGIS

The servers have 12 cores and 2 million items. A [ceiling](../docs/bench.md#the-peak-mix) is the highest rate at which no call fails and query p99 is within 10 ms, in the better of two tries.

| | Meander | Valkey | Target |
|---|---|---|---|
| Ceiling, operations a second | 173,000 | 56,000 | 7 times Valkey's: **missed**, at 3.1 |
| Query p99 there, in each try, ms | 11.5, 8.7 | 11.6, 8.6 | |
| At half of the ceiling, ms | **19.8** | 4.1 | |

Meander's p99 stays close to the limit from 128,000 a second on, so its ceiling is uncertain by a quarter. This run's count of wrong answers was not recorded.

PostGIS 3.3.2 ran apart, in a smaller setting, while the machine's other cores were busy: five cores for the servers and three for the load, with `--peers postgis --items 1000000 --duration 2 --shards 5`. No answer was wrong.

| | Meander | PostGIS | Target |
|---|---|---|---|
| Ceiling, operations a second | 36,000 | 10,400 | 14 times PostGIS's: **missed**, at 3.5 |
| Server µs there | 98 | 419 | |
| At half of the ceiling: query p50 / p99, ms | 0.37 / 2.4 | 0.64 / 5.9 | |
| Write p50 / p99, ms | 3.5 / 11 | 3.6 / 12 | |

## 24 servers with 120 million items

The build is e9ec4f1c, with 12 load machines and default settings, so each server has 15 million copies. The hosts took 27% of the servers' time in calm, and two thirds from one machine. None of 67,786 checked answers was wrong.

| Event, in order | Failed | Query p50 / p99, ms | Target |
|---|---|---|---|
| The floor, on the median load machine | | 3.3 / 29 | |
| Cold servers and clients meet the peak | 2,272 writes, within 10 s | 7.8 / 1,352 | None after 30 s: met |
| Calm. A write takes 79 / 373 ms. | 0 | 7.7 / 54 | |
| All pause for 8 s | None from 2 s afterwards | | None from 5 s: met |
| A machine is lost. Its two servers' replicas are whole after 190 s. | None until the next event | 9.6 / 74 | 60 s: **missed** |
| A zone is cut off, while some ranges still lack those replicas | 62,189 | 16 / T | |
| A zone restarts | 55,499 | 12 / T | None: **missed** |
| Three times the peak, on the 22 that are left | 0 | 11 / 75 | None: met |
| 4.5 times the peak | 16 | 19 / 375 | |
| All restart | 420,847, over 55 s | | 15 s: **missed** |

The import took 329 s.

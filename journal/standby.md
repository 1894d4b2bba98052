# A standby cluster

## The problem

A lost region lost everything since the last copy that had left it. A standby has to let programs go on: with the same items, versions, grants and indexes, under a second behind, and at no cost to a cluster that has none.

The stream was there, since [the archive](archive.md) reads it. The hard part was versions. A program that holds `if_version=v` from the source must be able to use it after a failover, and a home rests on giving out each version itself, once and in rising order.

## Kept versions

| Option | Verdict |
|---|---|
| Ship the homes' logs | Not built. The two clusters would need the same ranges, and each split would have to cross the link. |
| Store the source's version as the row's own | Not built, after tracing its uses. Pending changes are keyed by version, and two homes of the source may have given the same. A row counts as saved by its version. Floors and a drop's cut refuse old ones. Exports and snapshots take a low version for an unchanged row. Each needs its own mend, and a floor still forces a new version on a change that comes late. |
| The row gets a version of its own, and the source's is an attribute | Chosen. No rule of homes, ground, drops or recovery changed. |

I had feared the many paths that show a version. They are four places where the client decodes a row, and the deletions of feeds and watches, whose records had eight spare bytes. A condition asks the ground, as one on fields does, and only if it names a version that is
below the row's and from before the promotion. So a cluster that has had no mirror and no restore never asks.

**Where the attribute lies.** As a field with a reserved name, a client of 0.6.0 would have shown it, and five kinds of reply would have needed stripping. It shares the deadline's entry instead, which every release skips. An old client reads the version's bits as a double below 1, and so as no deadline.
That costs 10 bytes a row, or 8 beside a deadline, until the item's next write. A gateway of 0.6.0 was run against a promoted cluster, and showed the right fields and time left.

**What it leaves.** Such a client, and a search without fields, see the row's own version. So a condition accepts both, and the two must never be equal by chance. That is one reason for the standby's clock to run ahead from the start, and not only from the promotion.

**How far ahead.** The standby follows every leap of the source's clock that the mirror sees. For one that it does not see, no bound is provable. I first took a day, since a feed's snapshot estimates an item's time from its version.
That was a wrong trade. In one seed, a server of the source restarted with its clock 28 hours ahead, and the promoted cluster gave lower versions than its source. The lead is now ten years, and a snapshot gives no time that far ahead.
A larger lead would soon pass 2^53, beyond which JavaScript's numbers are not exact. This one allows about 20 failovers before that.

**Restores still give new versions.** They could now keep them, but backups hold none, and for a restore to an earlier time new ones are safer: a cache in which the higher version wins takes the restored item.

## Copying again

| Option after a gap | Verdict |
|---|---|
| End, and have the operator start an empty cluster | The first version. It leaves no standby until somebody notices. |
| Drop all layers, and copy | Least code, but no standby for the hours of a copy |
| Copy over the old items, and then delete the rows that were not replaced | Chosen. The rows' own versions tell them apart, which keeping the source's as the row's would not have allowed. |

The same path serves after a recovery of the standby, which may lose what the cursor has passed. The control range clears the cursor when it sees a new recovery epoch.

## Smaller choices

- **The standby expires nothing.** With its own expiry it would delete items that the source has renewed, whenever the mirror is away, and its feed would give deletions without a version of the source's.
- **Request keys are doubted, not copied.** The receipts of the lost last second are exactly those that would be repeated, so copying the others would not make any key safe. The price is eleven minutes without keyed writes.
- **Grants, policies and indexes are compared twice a second,** and have a time of their own. To hold `complete_until` back for them would tie the lag to a tour of all homes over the long link.
- **Reads are closed during the first copy** by the parity of the mirror's number, since that number already travels through splits, merges and recoveries.

## Lag

A page costs three round trips to the source: one to learn the newest change, one to read up to it, and one for the milestone. The lag therefore saws between one such call and two, plus the time to apply a page: 0.24 to 0.48 s at least, over 80 ms.

These runs had one server in each cluster, all on 8 cores of a busy machine, with 1 million items. The source was near its limit at 80,000 writes a second (write p99 of 0.1 to 0.8 s).

| Lag: median, and worst | 40,000 writes a second | 80,000 |
|---|---|---|
| The mirror beside the standby, with the client's usual pages | 0.69 s, 1.15 s | Fell behind, by 12 s after 20 s |
| With pages of 4 MiB from each server | 0.42 s, 0.65 s | 0.66 s, 1.42 s; and 0.69 s, 1.16 s |
| The same, with the mirror beside the source | 0.95 s, 1.34 s | 3.3 s, 5.2 s |

I had expected the last to be the best, as it makes fewer round trips. But a client's windows for writes are made for a short link. So the manual puts the mirror in the standby's region.
With three servers in the source, those 8 cores could not carry the load itself, and the lag reached 1.7 to 4.3 s.

[The figures](#figures) are of two runs on 32 idle cores. The aim was under a second at 80,000 writes a second. The median meets it in both, and the worst sample only in one. In the worse run the source's own write p99 was 153 ms, against 52.

A call without its second round would not help: its time could then be credited only by the next call.

## Figures

Two runs of `ITEMS=1000000 bench/standby`, on a virtual machine with 32 AMD EPYC cores. Each cluster has three servers on 12 cores, and a proxy puts 80 ms of round trip between the mirror and the source. It loses no packet and limits no rate.
Both runs ended with the same items in both clusters.

| The source's load | Lag: median | 90th percentile | Worst | The mirror's cores |
|---|---|---|---|---|
| The peak's mix, 80,000 calls a second | 0.39 and 0.40 s | 0.52 and 0.57 s | 0.62 and 0.72 s | 0.1 |
| 80,000 writes a second | 0.52 and 0.69 s | 0.67 and 1.08 s | 0.89 and 1.41 s | 0.3 |
| The same, in the first seconds after the first copy | 0.58 and 0.72 s | 0.86 and 1.41 s | 1.33 and 1.77 s | 0.4 |

| The source, under the peak's mix | Before the mirror | With it | After it |
|---|---|---|---|
| The servers' CPU for each call | 102 µs | 99 µs | 95 µs |
| Query p99 | 3.6 ms | 4.6 ms | 4.3 ms |
| Write p99 | 17 ms | 20 ms | 14 ms |

That table is of the run with the smaller lag. In the other, 13% of the mix's calls failed while the mirror ran. The cause is [not known](../docs/known-issues.md).

The first copy of the million items took 13 and 15 s. A mirror is one process, so at that rate 2 billion items take about 8 hours, and the source must keep its changes for as long. The link carries about 80 bytes for each change beyond its layer, id, value and fields,
uncompressed. On the standby, an item takes up to 10 bytes more for its version.

## What went wrong

- Running the runbook showed that a mirror whose source is dead never learnt of the promotion, since only a save told it. Every test had promoted beside a living source. It now asks once a second.
- In the first run of `meander check --standby`, the machine was so short of processor time that the source was unavailable for minutes, and one standby got no whole copy within the check's two minutes. That counted as a violation. No item was wrong. On 8 cores of its own, a run with 12 faults promoted seven standbys, and all held.
- In one of the two runs on 32 cores, 83,814 calls of the peak's mix failed in the 8 s with the mirror. Query p99 was the timeout, and write p99 0.3 s. The script kept no logs, so I cannot say whether the mirror had a part in it.

## The 83,814 failed calls

We had read that run as queries that waited until their timeout, and suspected leases, the gate or the client's windows after half a minute without reads. **But the bench counts any failed query as the whole timeout.** The figure said only that over 1% had failed.
And each phase is a new process, so no window had been idle.

The same order of phases, with a mirror, failed no call in four rounds. That was at 55,000 writes and 60,000 calls of the mix a second, with the source on 8 cores. Query p99 was 4 to 11 ms. So we disturbed the mix instead: 45,000 calls a second for 8 s, with
three servers on five cores, the client on three, and no mirror. Each row is one run.

| In the third second | Failed queries | Failed writes | Query p99, ms | Write p99, ms |
|---|---|---|---|---|
| Nothing, after 31 s of writes alone | 0 | 0 | 13 | 24 |
| All servers stop for 0.3 s | 0 | 0 | 586 | 313 |
| The client stops for 0.3 s | 0 | 0 | 469 | 307 |
| Three busy loops join each of the servers' cores, for 3 s | 0 | 0 | 26 | 63 |
| **The same on the client's cores** | **56,513** | **0** | **"The timeout"** | **206** |

The last row has all the marks of the lost run. Every failure said "this client is given more reads than its threads can start". That is the client shedding what it has no processor for, and it puts writes first. The failures were in the third to seventh seconds, and the last had none.

In the benchmark the client is a JVM of three seconds' age. It shares its cores with the delaying proxy, and the lag is sampled by two new processes ten times a second. That run's writes had been three times as slow before the mix too.
So a starved client is the likely cause. **It is not proved,** and nothing in the product was changed. The script now prints why calls failed.

# What an operator sees

**Verdict.** Servers add a tally of their calls to the reports that they send anyway, and the control range's leader sums them. The map names a frozen server in 1.1 to 2.2 s.
A request id costs a gateway's call about 0.2 µs. `status` gives memory and disk by server and by layer.

## The problem

Trying 0.6.0 as an operator showed three gaps:

- With one of four servers frozen for most of 25 s, the map said "4 of 4 servers up" in green. A server is down only after 3 s without a report, and each short thaw sent one.
- Nothing joined a gateway's slow call to a server's, and `explain` had no times.
- `status` showed 73 MB for a server that took 215 of memory and 270 of disk. It summed only ids, values and fields.

## Where the figures come from

Only the last of these was built. The others were judged on paper.

| Option | For | Against |
|---|---|---|
| The page reads `/metrics` | No new code in the servers | No past when it is opened, and nothing of the Java clients, which pass no gateway |
| The gateway pings or scrapes every server | Needs no control range | 400 links for each gateway; a server's metrics are optional, and on another port |
| Reports carry the Prometheus histogram | It is already counted | Its buckets are up to four times apart, and reading it waits for the threads that are counting, which the loop must not do |
| **Reports carry a tally of their own** | One `LongAdder` a call, 11 ns. About 100 bytes a report. | The past is the leader's soft state |

A new leader starts with no past, and leaders change just when something is wrong. So an open page keeps the steps that it has, and each gateway keeps its own five minutes.
Tallies come every 0.5 to 2 s and steps are 2 s long, so a tally is spread over the time that it covers. That also puts a frozen server's late report where it belongs.

## Which server is slow

Reports already had the share of the time in which a server stood still, but `status` used it only to explain detours. Now a server is slow if that share is a tenth, or if its report is
two intervals later than the median server's, or if its p99 is over 100 ms and five times the median. Two traps shaped this:

- A leader that has itself stood still finds every report overdue. Hence the median.
- A frozen follower holds up its peers' writes. In one run the frozen server's p99 was 19 ms, and a healthy one's 180. So nobody is blamed for slow calls while any server stands still.

Slowness is no *problem* of the status, since `status --wait` and rolling restarts wait for there to be none, and any busy machine stalls now and then.

Four real servers took about 350 calls a second, on a machine that was overloaded with other work. One was stopped for 2.3 s and run for 0.25 s, in turns, for 12 s. Chromium was read every 0.1 s.

| Frozen | Named, and no longer green, after | Green in between | Green again after the last thaw |
|---|---|---|---|
| Not the control range's leader | 1.1 s, 2.0 s | Never | 10 s, 11 s |
| That leader | 2.2 s, 2.2 s | Never | 11 s, 11 s |

## At 400 servers

This was tried only with a made-up status, of 400 servers and 40,000 ranges. It is 15.8 MB of JSON, which the page used to ask for every second, and 0.19 MB without the ranges. Now the ranges are asked for every 20 s
at that size, or when a server's state or the number of problems changes. In 42 s the page had four tasks over 50 ms, of 73 to 301 ms. The first screenshot showed the same advice three times over, for five stalling
servers, which pushed the charts down. Each kind of slowness now gets one warning.

## Going to a hot range

A click centred on the middle of the range's keys, which for a wide range is another continent. A busy range now reports the median of its last 15 keys. That is an item's position, so it is taken out of
a grant's status, as are the layers and the refused callers. That is done where every control reply leaves, since a request that is marked `direct` passes by the forwarding path.

## Request ids

The id travels as text, so that one `grep` finds it everywhere. A hash would have saved 8 bytes, and needed a tool to join the logs. A flat search has a byte for its length. Writes of several callers share a request, which names up to
100 ids. Servers of 0.6.0 refuse unknown fields, so clients send none below cluster version 5. Redis has no place for an id, so a connection has one for all its commands.

Steps between servers have no ids. They travel as flat records in bundles, and adding one would have changed the write path's format for a log line.

For `explain`, a flag in the request was the first plan. It would have sent the search down the general path, and so timed another search than the usual one. Servers already measure the wait and the search
for their histograms, so every reply now has them, in 8 bytes, and nobody reads a further clock.

| Added work, best of eight loops on a busy machine | ns |
|---|---|
| Counting a call, on each server and gateway | 11 |
| Making and checking an id, on a gateway | 122 |
| An id in a flat frame, written and read | 38 |
| An id in a message, written and read | 94 |

End to end, with three servers and all loads on eight cores, in µs of CPU for an operation. The Java load was `bench --items 200000 --rate 15000`, and the HTTP load a closed loop of 128 connections with a fifth writes.

| Run | Servers, Java load | Java client | Servers, HTTP load | Gateway |
|---|---|---|---|---|
| 1, before | 222 | 74 | 68 | 45 |
| 2, after | 191 | 65 | 70 | 47 |
| 3, after | 224 | 63 | 57 | 37 |
| 4, before | 192 | 63 | 63 | 42 |

There were only two runs of each, and those of one build differ by up to a quarter. So these show only that there is no large cost. The bound comes from the first table: about 0.2 µs beside a gateway's 40.

By hand, a new gateway and one of 0.6.0 served a cluster of 0.6.0, then with one and two new servers, and after `meander upgrade`. No call failed. The command of 0.6.0 also reads the new status and searches.

## Memory and disk

A thread sums the folder's files every 2 s, since a disk may hang. With a million generated items on three servers, the old column said 163 MB. The status now says 225 MiB of memory and 306 of disk, where `du` says 303.

The index knows each layer's memory. The disk does not keep layers apart, so a range's bytes there are shared as its memory is, and the homes are shared by the number of items. The layers came to 97% of the memory and 85% of the disk.
A server reports its 64 largest layers, and looks at 20,000 layers of ranges at most. A range that is not whole in memory is left out, so a store that is far larger than its memory learns little from this.
Counting its layers would need a count for each in the range's replicated state.

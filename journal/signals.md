# Signals that tell the truth

## Readiness

`/readyz` asked only whether the server had a cluster id and a confirmed disk. A server restarted with another cluster's
credentials had both, so it answered 200 while nobody would talk to it, and a rolling restart would have gone on to the next.

| Option | Verdict |
|---|---|
| Ready while the control range answers its reports | Not built. Losing two particular servers would make all 400 unready, though most ranges serve. |
| Ping over the node's own links | Not built. A call that times out closes its link, and those links carry replication. |
| Ping one peer over a link of its own, and try others when it fails | Chosen. It costs one connection and one ping a second for each server. |

One peer is enough, so two servers that share wrong credentials can pass each other; a gated restart stops at the first. The mismatch is logged by the end that dials.

## Unknown is not zero

Without the control range, a server answers a status from its map, with zeros for what it cannot know. The gateway passed those on as
"0 items" and "down", and left out every series when no server answered, so that `serving == 0` matched nothing. Now the five series
that alerts need are in every scrape, and the figures that are unknown are left out. With all six servers of a local cluster killed,
a real Prometheus had `MeanderUnreachable` and `MeanderNotServing` firing when it was asked, about a minute later.

The live map follows the same rule: it keeps the last report of the control range, in grey, rather than draw zeros.

A test with a live Prometheus that scraped every second showed that this was not enough. With no server left, the gateway waited 3 s
before it answered, the scrape timed out, and the very series that say "unreachable" were lost. It now waits half of the timeout that
Prometheus sends in a header. The rules' unit tests could not have found this, nor a misspelt series, so the live test also looks up
every name in the rules and runs every query of the dashboard.

After the control range changed its leader, servers that it had yet to hear from read as "starting", the one just killed among them.
They now read as "unknown".

## Timing calls on a server

| Option | Verdict |
|---|---|
| Wrap the network's links, outside the server | Not built. It needs a map from call to request for each link. |
| Time inside each service | Not built. Five places, and the simulator would carry a metrics library. |
| Tell the node's owner of each reply, from `Caller` | Chosen. Every reply to a client already passes there, with its arrival time. The simulator passes a monitor that does nothing. |

With Prometheus's own histogram, looked up by label once, a query pays 68 to 71 ns of processor time, the clock included. Four threads that
do nothing else pay 183 to 195 ns, as they share cache lines. That is 0.1 to 0.4% of a 50 µs query, so histograms for each thread were not
built. It is below the noise of a whole benchmark, and none was run for it.

A failure's code was too coarse for "refusals by cause": a full disk and a lost majority are both `UNAVAILABLE`. The refusal is often
made on the ground's leader and reaches the client from the home's, so the cause travels in the failure itself.

Two things are invisible in a histogram of completed work, and have their own series. A sync that never ends shows in
`sync_pending_seconds`. A paused process reads no requests, so they all look quick: with a server stopped for 0.7 s of each second,
one of its peers counted 5,571 slow calls, and it counted 235. A percentile of the loop's delay would also hide it, since a long
stall is one sample; the alert uses the rate of the sum.

Syncs are timed on the log's thread. The server's own timing of them includes the wait for the loop, and would blame the disk for a lack of cores.

## The log of slow calls

A stall makes every call slow, and a log line is a blocking write, so lines are limited to five a second and the rest counted. They end in
JSON, so that `jq` can group them. JSON's own rules let through C1 controls, line separators and the characters that reorder text, so
the log escapes by Unicode category instead. Ids and positions are left out, because where a person is does not belong in a log.

## A slow machine is not a firewall

The first cure was a sentence in the remedy, that a broken link may also be a stall. With a server stopped for 0.7 s of each second,
status still said "Broken links: some clients to n2". Callers cannot tell the two apart, but the server can, by how late its ticks come.
It now reports that share, and a detour with an end that stalls a tenth of the time is listed under that server. In the same trial, 35 of 35
statuses during the stalls named the server, and none a link.

Listing every stalling server as a problem was not built: servers stall while they start on a small machine, and `status --wait` would wait
for that to fade. A server that is starved in slices under 100 ms is not noticed here, though `loop_delay_seconds` shows it.

The simulator made no detours from such pauses alone, so its test cuts a link as well, and checks who is blamed during the pauses and after.

## Exit codes

`-XX:+ExitOnOutOfMemoryError` always exits with 3, which is the code for "no such item". `-XX:+CrashOnOutOfMemoryError` would leave a
crash report in the user's folder, and renumbering would break scripts. So commands kill themselves from `-XX:OnOutOfMemoryError`, which
gives 137. Servers keep 3, where it has no other meaning.

## What timing costs

Timing a query costs a server 70 ns, or 190 ns
while four threads do nothing else (`mvn test -pl launch -am -Dsurefire.failIfNoSpecifiedTests=false -Dtest=CallMetricsTimings`, on a virtual
machine with 32 AMD EPYC cores).

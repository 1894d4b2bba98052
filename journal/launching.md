# Starting processes

## Who founds a cluster

A founder that returns with an empty disk must join, or there are two clusters. A flag for the first start alone is
safe until somebody leaves it in a unit file. Founding when no listed server answers is wrong just when it matters:
after an outage, with the founder up first. So `--init` founds only when every other listed server says that it has no
cluster, and the server does not listen until then, which makes two founders wait for each other rather than both
succeed. The price is that all listed servers must be up for the very first start.

## Whose pid it is

A local cluster's processes outlive the command, so a pid in `cluster.json` may have been reused. Java works out a
process's start time from the boot time, which moves when the wall clock is set. Each process therefore carries a mark
of its cluster and name as its first argument, and only a process with that mark is ever signalled.

## Start-up and a rolling restart

Four servers started together on a busy machine listened after 1.2 s and were ready after 1.5 s, and idled at 136 to
144 MB with 27 threads. Restarting three of them in turn under 500 operations a second failed nothing; the slowest
search took 23 ms and the slowest write 138 ms, against 2.5 s for a write after `kill -9`.

A command such as `get` spent half of its 1.05 s loading classes (four cores of a busy machine). The quick compiler alone saved a third of
the CPU and little of the time; a class archive brought it to 0.48 s. The JVM can keep such an archive by itself, but the launcher
writes it under another name and renames it, so that commands which run together never map half a file. Only reads make it, since
a failure to write it must not change the exit code of a write that was saved.

## Short commands, again

The aim was 0.3 s for `meander get`. Medians of nine runs in turns, on two cores of a busy machine, in two series:

| | ms |
|---|---|
| With the class archive | 788; 817 |
| And only the named command is described to the parser | 603; 700 |
| The JDK's ahead-of-time cache in the archive's place | 486, without the script; 664 |
| The parser on the boot class path, with the archive; with the cache | 530; 458. Not kept. |
| Without the parser's converters, without huge pages, or without replaying profiles | 509, 473, 433. Within the noise. |

A third series gave 1,089, 971 and 806 ms for the first three rows, so the aim is **missed** on this machine.
The cache makes the first command take 6.8 s in place of 3.4. Over half of what is left passes before the command runs, mostly in picocli. Its 171 classes are in Java 5's format, which no cache takes.

On a quiet machine of 32 cores, from a checkout, the medians of three runs in turn were 0.64, 0.62 and 0.69 s, against 0.82, 0.84 and 0.77 for 0.4.0. An export of a layer of 840 items among 4 million took 0.87 to 1.0 s, against 6.0 to 6.6.
So the aim is missed there too. On three cores of another, busy machine, a `get` took 0.36 to 0.52 s. Its parts were timed separately:

| | ms |
|---|---|
| A JVM that does nothing | 38 |
| Mapping the cache, and linking its 4,000 classes | 90 |
| picocli | 90 |
| Reading `cluster.json`, and starting Netty | 48 |
| Connecting, the map and the read, in code that runs for the first time | 50 |
| The script, and in a checkout its test for changed sources | Up to 40, and 50 |

The read itself needs under a millisecond. The serial collector, small pages, no verification, a cache at a fixed address and no replay of profiles each stayed within the noise. Halving it would take a command that is no JVM, which was not built.

Those trials did find a cliff. A cache serves only heaps that have the same size of pointers as the one that made it. On a machine of over 75 GB the default heap had long pointers, so any small `-Xmx` lost the cache without a word: 1,241 ms against 488.
Short commands now have a default heap of 24 GB at most, and took 476 with `-Xmx1g`. A limit of 30 GB was still too high. Asking for short pointers works too, but prints a warning beside a large `-Xmx`.

## Whose memory limit counts

The script read the limit of its own control group and of the root. It missed a parent's, such as a systemd slice's, and any nested group's under version 1. The JVM heeds those, so a small server there got
ZGC and 75% of its memory. The script now takes the least of all.

## A rolling restart that did not wait

Running the documented restart by hand, `status --wait` returned "Healthy" while the restarted server's metrics port still refused connections.
A server shows as up until it has been silent for 3 s, and a service manager returns as soon as it has started the new process. The next server could then be stopped too.

| Option | Verdict |
|---|---|
| A stopping server says so in its report | It may be gone before its next report, and a killed one says nothing. |
| Health must last 3 s | Every wait takes that long, and any split starts it again. |
| Tell operators to poll `/readyz` | It needs `--metrics`, and leaves existing scripts unsafe. |
| The status says how old its oldest report is, and a wait accepts only reports made since it began | Chosen. Six restarts in turn took 1 to 2 s each, and the server was ready at the end of every wait. |

## Any free port

`--port 0` asked the kernel for a port and closed it again, seconds before the server bound it. Of 18 starts made three at a time, 2 failed with "Address already in use".
Such ports are also given to outgoing connections and to other askers; which of the two took them was not established. Ports now come from 10000 to 29999, and the
launcher holds the UDP port of the same number as its claim. On another machine, 18 such starts then all succeeded. Starting again on other ports was rejected, since `check` has put proxies in front of them by then.

## The demo on two cores

With both compilers, seven JVMs spent most of the demo compiling. On two cores of a busy machine:

| Compilers | Load, items a second | Search p50 | Search p99 | Failed searches | CPU in all |
|---|---|---|---|---|---|
| Both (7e1c7fd) | 4,900 | 31.5 ms | 10 s | 528 | 208 s |
| The quick one alone | 16,700 | 2.0 ms | 68 ms | 0 | 126 s |

A fix to the client's re-sending of slow reads landed between the two runs, and may account for some of the failures.
The demo uses the quick compiler alone below 12 cores; real servers always use both.

The demo lowers `range.hot-writes` to suit its small traffic. Set from the start, that made the load itself a surge:
650 ranges, which then all merged in the middle of the show. It is now set at the restart that follows the load.

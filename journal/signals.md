# Signals that tell the truth

## Readiness

`/readyz` asked only whether the server had a cluster id and a confirmed disk. A server restarted with another cluster's
credentials had both, so it answered 200 while nobody would talk to it, and a rolling restart would have gone on to the next.

| Option | Verdict |
|---|---|
| Ready while the control range answers its reports | Not built. Losing two particular servers would make all 400 unready, though most ranges serve. |
| Ping over the node's own links | Not built. A call that times out closes its link, and those links carry replication. |
| Ping one peer over a link of its own, and try others when it fails | Chosen. It costs one connection and one ping a second for each server. |

One peer is enough, so two servers that share wrong credentials can pass each other; a gated restart stops at the first. Ready does
not mean caught up, which is why the StatefulSet does not roll by itself. The mismatch is logged by the end that dials.

## Unknown is not zero

Without the control range, a server answers a status from its map, with zeros for what it cannot know. The gateway passed those on as
"0 items" and "down", and left out every series when no server answered, so that `serving == 0` matched nothing. Now the five series
that alerts need are in every scrape, and the figures that are unknown are left out. With all six servers of a local cluster killed,
a real Prometheus had `MeanderUnreachable` and `MeanderNotServing` firing when it was asked, about a minute later.

The live map follows the same rule: it keeps the last report of the control range, in grey, rather than draw zeros.

## Exit codes

`-XX:+ExitOnOutOfMemoryError` always exits with 3, which is the code for "no such item". `-XX:+CrashOnOutOfMemoryError` would leave a
crash report in the user's folder, and renumbering would break scripts. So commands kill themselves from `-XX:OnOutOfMemoryError`, which
gives 137. Servers keep 3, where it has no other meaning.

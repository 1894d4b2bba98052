# Going around a broken link

## The problem

Among 400 servers, machines that had lost part of their links held up a load while `status` said healthy
([scale.md](scale.md#not-solved)). Raft notices only the links within a range. A write also needs one from its client to its home's
leader, and one from there to the ground's leader. Each leader kept its majority, so nothing ever changed.

## The choice

The change is 89519be. No notes or figures were kept from its making, so we do not know what else was tried. The comparison of options
is by reasoning afterwards, and all figures were measured again.

| Option | |
|---|---|
| The home gives up leading, as scale.md proposed | Not built. It cannot tell a broken link from ground that is down, and would then pass its homes round, stalling writes to sound ground. A home calls all ground, so each of its three servers may lack some link. It does nothing for a client. |
| Replace the server | Not built. A link has two ends, and it copies a whole disk for a fault that may pass. |
| Send the call through a third server | **Kept.** No leader changes. A server that is down answers by no way, so nothing changes for it. |

Steps and writes may already come late or twice, so a second way needs no new rule of safety. After 0.6 s of silence a home pings the
server through two others at a time: by turns one that shares a range with the far end, and one that shares a home with itself.
It tries the direct way again meanwhile, and returns to it once it answers. A client does the same through the home's followers, or else
the last server that it heard.

## What it gave

`BrokenLinkScenarioTest`'s nine simulated servers, with its assertions turned into prints. One write is made just after the cut, and then
80 new items in 8 s. Cutting the requests, the replies or both gave the same figures.

| Cut | First write, cbaabe8 | Of 80 saved | First write, 0ce64c3 | Of 80 saved |
|---|---|---|---|---|
| A home's leader from the ground's leader | failed after 10 s | 68 | 1.5 s | 80 |
| From all three of the ground's servers | failed after 10 s | 68 | 2.1 s | 80 |
| A client from a home's leader | failed after 10 s | 68 | 0.75 s | 80 |
| From three servers that hold homes (both ways only) | failed after 10 s | 51 | 1.75 s | 80 |

`status` named no problem before, and names the links after. There was no election in either.

On six real servers, `meander check --faults broken-link,client-link --duration 1 --rate 300`, one run each on three cores. Before is
3f1dbbe with the server's and the client's jars of cbaabe8, since that commit's `check` lacks these faults.

| | Before | After (3f1dbbe) |
|---|---|---|
| Violations of promise 4 | 714 | 0 |
| Calls that lasted until their timeout | 105 | 0 |
| Links that `status` named, of two | 0 | 2 |
| Calls through a third server | | at least 767 |

A cut lasts until `status` names it, so those before were 20 to 23 s long, and those after 9 s. The violations before include gets that outlasted
their timeout, which was a separate bug. No answer was wrong in either run. An earlier try of the run before was stopped after 230 s, when it had
not got past its first fault; we did not find out why.

## Left

- **Reports took no detour** ([since mended](bugs/cut-from-control-counts-as-down.md)). A server cut from the control range's leader alone was shown as down. In three simulated runs of about 90 s, every
  write was saved and its replicas were replaced, except the one that it led, which `status` showed as choosing a leader until the end.
- Raft's messages and copies of ranges take none. A query needs a link to one replica of each range.
- A relay holds at most 32 MiB for others. What relaying costs it under load was not measured.

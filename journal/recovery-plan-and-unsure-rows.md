# `recover` always takes a plan, and throws no doubtful row away

## The problem

Four known issues had two causes.

**Consent was implied.** A run without `--plan` was held to "the last look", which was saved on the operator's machine and on every server.
[Five fixes in a row](bugs/recover-loses-more-than-it-showed.md) each closed one way in which the wrong look, or none, was found. A sixth was still open:
a look from an earlier outage could agree to the loss of the best copy. No rule over saved looks can end that, because nothing says which look the operator read.

**A lagging replica was overwritten with rows that were the last of their items.** In one case the item had moved to ground that went back. In another it had moved into a
bad block, and its home was lost. The second cannot be told from a delete: `SoundCopyScenarioTest` shows two histories with the same bytes on every disk. So whichever way
`recover` decided, it was wrong in one of them. It also listed deleted items as lost, for the same reason.

## Decisions

**The code is the only consent.** `--accept-loss` needs `--plan`. `Looks`, its file, its record on the servers and half of `Consent` are gone. Every state that needs work now has a code: lost ranges,
an interrupted run, and homes that only disagree with the ground. Within one run, no later plan may lose more than the first.

The code changes once a run has fenced, so a rerun needs a new plan. We thought of a code that survives its own fence, so that the same command line could be repeated. It would have to forget which disks were silent,
which is the part that the operator must see again.

**An unsure row goes to a file.** The choice that no disk can make is left to the operator, who may know. The rows are those that a lagging replica has and the best copy lacks. Each is traced through the homes and the
other ground. It is dropped only on proof: a delete, a home that has given out its version and has no row, a row that is as new, or a sound home that has it on sound ground. That tracing existed for bad blocks, and now runs for every lagging replica.
With one survivor, or equal logs, there is nothing to trace.

| Option | Why not |
|---|---|
| Put such rows back into the cluster | Most of them are deleted items. |
| Write every row that the best copy lacks, and filter after the comparison | No tracing would be needed. But an interrupted run would leave a file full of obsolete rows, and importing it would undo later writes. |
| Keep the rows on the servers | They would be safe from the loss of the operator's machine, but would need a command to fetch them, one to delete them, and a rule for full disks. |
| Trace set-aside folders too | Nothing overwrites them, and the comparison searches them. After a restore, every mover would be both set back and unsure. They are traced only beside a bad block. |

Each page of rows is synced before any range is founded. The servers keep the file's path with the lists of harmed items, so a run on another machine names it too.

## What we found on the way

- **A look could say "nothing to recover" where a run would found ranges.** After a fence that had reached one server, the look's plan had lost keys but no copies, and so looked empty. It had not mattered while a run needed no plan.
- **Plans change for up to 42 s after a large failure.** Ranges with all three replicas lead that long without a quorum of the cluster. A plan from that time is refused, with nothing changed. The simulator's operator
  and `meander check` read a new one, up to three times, as a person would.
- **A lagging copy can go between the survey and its read.** A server erases a replica that its range has left, even a sealed one, and a remnant by a timer. One run in 24 under load stopped for that. We first left out
  such remnants, and a seed then met a replica. Keeping sealed replicas would leave them for good after an abandoned run. So the server now says that it has erased the copy, and the run goes on without it.
- **Kept rows were left out at first.** One was used only if its home listed the item. With the home's copy lagging too, a review showed an item listed as "no copy is left" while sound ground kept its row,
  until the note expired. The comparison now writes such a row to the file. It is not put back, since the lost ranges may have seen its delete.

## What it did not cover

- A row of the best copy that only shows through its own bad block, and that a sound copy says has left its key, is left out and goes to no file. [Since fixed](bugs/recover-drops-a-row-that-shows-through.md).
- An item can be in the file and also be set back, if a kept row of it is found later. [Since fixed](bugs/an-item-is-set-back-and-unsure.md).

## Cost

A recovery takes two runs, and so 6 s more. A script that ran `recover --accept-loss` alone must now read `plan` from `recover --json` first. The simulator's operator does the same, so its recoveries
take about twice the simulated time.

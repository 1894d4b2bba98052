# A drop closes its layer, and has one cut

## The problem

[The first design](drops.md) let writes go on during a drop. Each home chose a cut of its own, so whether a row was dropped depended on
which home it belonged to, and on when the drop had reached that home. Two things followed.

- **A recovery had to guess.** With a home's history lost, nothing told an item that was patched before its cut from one that was put after it.
  Fix after fix added a rule: backdated cuts, a stamp of forgotten drops, the keys that a merge had left unerased, the cuts of damaged
  copies. Two of those fixes lost items themselves. Several tests were left as expected failures.
- **It did not scale.** Every ground range was sent every home's cut, and the disks of every server. By a model of 37,000 ranges that is 125 KB for each, and 3.9 GB from one loop.

## Options

| Option | Verdict |
|---|---|
| More rules for the recovery | The last cases cannot be told apart on any disk. |
| The version of an item's creation in each row | It would tell them apart, for 8 bytes a row and a new format. The cuts would still be many. |
| Close all homes, choose one cut, and open them at once | The layer would be closed for two rounds over the homes, whatever its size. But searches would show new items beside dropped ones, a move would keep a dropped row for recoveries, and homes would need all their rules for writes over dropped rows. Not built. |
| Close all homes until they have cleared | Chosen. No write ever meets a dropped row. |

The first design had rejected closing, since one range without a majority would close the layer on healthy ground. That is still the price, but only for a range that fails
*during* the drop: a first round, which logs nothing, asks every range whether it could take a step.

## What the design had to answer

- **Who goes on.** The layer's own home used to clear first, so that it could vouch for the others. It now clears last. Its log then says whether the drop is over, and a home that a late step
  has closed needs only to ask. That replaces the renewal of cuts and the stamp of forgotten drops.
- **A recovery that brings back a drop without a cut.** Going on would choose a new cut, above what was put after the drop had ended in the lost history. So it is called off. At first only revived
  homes were to do that. But a run on a sound home can outlast a quick recovery, with versions from a home that has since been reopened. So all homes do.
- **The same drop may begin twice**, if it was called off and its caller still waits. A home that had asked "is it over?" could then open in the middle of the second. So steps carry a number of the run, not only the drop's name.
- **A split of the own home** between a step's proposal and its turn would leave one part out. Such a step names the keys that it expects.
- **Late requests.** An overtaken drop used to get a new name, and a reservation so that it was not overtaken for ever. With one cut, a drop that was named later does the earlier one's work, and both callers are told that it is done.
  That was tried for the first design, and was wrong because a paused leader names drops by an old clock. A name is now given only once a majority has confirmed the leader.
- **Where writes wait.** Holding them at the home would wake them soonest. But a write that is held until its timeout ends in doubt. So the home turns it away, and the client sends it again after 12 to 200 ms, and not just before its deadline.
  Clients of 0.4.0 take that refusal as one to send again too. After 8 s the home refuses for good, or a stuck drop would fill a gateway with waiting writes.

## What failed

- With a broken link, each round waited for two timeouts of 5 s before it tried another way. That was slow before, and now the layer was closed meanwhile, or the caller gave up before the drop had begun. A call that is quiet for 250 ms now pings its
  server, and a way round is remembered.
- A home told its count for only as long as it kept receipts. With its replies lost for longer, a drop of one item reported none. The first design had the same fault, which had been seen once and not explained. Homes now keep the cuts of their last 64 layers.

## Figures

One cluster of three servers was rolled from 0.4.0 and upgraded, with a client of 0.4.0 throughout. All shared three cores of a busy machine, and the phases ran once, in this order, so only large differences mean anything.

| | Drop of 50 items, median of 40 | Slowest put beside a drop, median of 30 |
|---|---|---|
| 0.4.0 | 89 ms | 24 ms |
| The new build at cluster version 2 | 61 ms | 16 ms |
| After the upgrade, twice | 23 and 28 ms | 38 and 42 ms |

Why the drop is quicker, with more rounds, was not looked into. A drop of 300,000 items took 0.57 s. The drop of ten million beside load was not measured again.

What a ground range is sent no longer grows with the homes or the servers: one version, and the disks of three voters. That was checked with 40 more homes, not at 37,000 ranges.

The simulator's new rule `one cut` fails in 45 of 100 seeds when it is also demanded of runs that begin at version 2. On real servers, one client's puts in a row never showed the old design's several cuts, in 120 drops.

Beside two connections that deleted one Redis key without a pause, a third got 14 members in during their 300 drops. None failed, but a layer that is dropped all the time is mostly closed.

## A recovery in a drop of version 2

With the new design, the recovery's 300 lines of rules for the old one were cut down to "all up to the drop's stamp is deleted". That silently spared patched items in 11 test cases in which 0.4.0 took them.

No rule can take them all. If a home's copy is from before its cut, a patch before the lost cut and a put after it leave the same disks, and the tests have both.

| Option | Verdict |
|---|---|
| Refuse drops until the upgrade | Breaks programs during a roll, and does nothing for a drop that 0.4.0 began. |
| New leaders close the layer at their cut, so that all on unerased ground is dropped | Unsound if a leader was of 0.4.0 at any time in the drop, and nothing that may be logged at version 2 says so. |
| Bring back the rules of 0.4.0 | They left cases open too, and silently. One of them deletes a put that followed a lost cut, so long as the drop has not ended. |
| Move the doubtful items to the file of unsure ones | The drop would be whole, but acknowledged puts would leave a cluster whose ground has them. |
| Delete what is surely dropped, and keep and list the rest | Chosen (`LostCuts`). |

Surely dropped is all that a home's copy holds, if that copy had not seen the drop. In doubt is an item whose home has no cut, and whose newest row is on ground that has not erased the drop.
For that a merge must again record the keys that a drop has yet to reach. The first form asked it of any row, and so listed reloaded items whose old rows lay on revived ground.

A damaged copy of a home could still tell of its cuts, and 0.4.0 read them. That is not brought back: those items are listed, where 0.4.0 deleted them.

## Left

- A cluster at version 2 must drop as 0.4.0 does, so the old steps stay for one release, in `Version2Drops` and its three helpers.
- A drop is no single moment for readers: gets miss an item from its home's cut, and searches from its range's erasure.
- If every range that knew a cut is set back, or has seen 64 other layers dropped, its items come back as after any delete that no disk has a trace of.

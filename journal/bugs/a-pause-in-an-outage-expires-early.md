# A machine that was paused during an outage gave items early deadlines

## Found by

A model trying to break the time that is kept while a zone is out. It showed on 0.3.0 too. Two more broke the first two fixes.

## How it showed

Three servers of five were out. A fourth was paused for 20 s with both its clocks stopped. When the zone returned, 43 to 64 of 100 items with a time to live of 40 s went after 23 s.
It also showed with one of three servers dead, for puts in the first second after the waking, and with none dead if the machine's reports went unanswered.

## Cause

The machine saw no leap, and trusted bounds that were 20 s behind until the control range contradicted them. That came late, or in an outage never. A control leader that was paused ran all servers' readings on its own
stopped clock, and so told the others the stale time too.

## Fix

No deadline is counted from bounds that have been carried across a pause.

- The causal clock shows the pause: at the first message from a server that has run on, it gains on the monotonic one (`Pauses`). The server then needs the time anew, as after a start.
- A home hears from its majority after a write with `ttl_s` has arrived, and before it looks at the time. A leader whose peers could not elect is still the leader when it wakes, and may find the write before any other message.
- The control range's leader drops its readings when it finds a pause of its own. Reports carry the causal clock, so it does before it answers one.

| Earlier attempt | What broke it |
|---|---|
| Take the others' upper bound whenever it is over a second later, while most servers are silent | One dead of three: most report, and their bounds are too wide to contradict anything. |
| Send those kept times whenever the wall clocks leave over 2 s in doubt | Puts before the first answer. |

Both remain, as the way by which a woken server learns the time in an outage. Asking the control range after each write's arrival would have put it on the path of every such write.
Running the upper bound on the causal clock would have made items a day late after the rare start at which that clock leaps.

## Cost

A write with `ttl_s` takes one more round trip between servers, without a sync. A woken server holds such writes for up to two reports, and refuses them while it cannot reach the control range, or a new leader of that still waits for silent servers.
When the causal clock leaps, all servers do so.

## Test

`PausedTimeScenarioTest`, and `ZoneOutageScenarioTest.norIfTheyArePutAsItWakes`.

## Open: a home's majority is paused together, and hears from no other server

That is so if all the survivors of an outage are paused. Take two histories: an item with 40 s to live is put and they are then paused for a minute, or they are paused and it is then put. In both the others then return.
Every server sees the same in both. The item is overdue in the first and has 40 s left in the second, so any rule is early in one or late in the other, unless it refuses the put.

Refusing means no `ttl_s` during any outage of most servers, since the survivors cannot tell whether they were paused. Being late means setting the whole cluster's time back to a minority's,
and doing so before any returning server leads a home, which nothing orders. The expected failure is `ZoneOutageScenarioTest.norIfAllAre`.

## Review

A reviewing model accepted the ambiguity, and named a fix that is left to try: log the deadlines of an outage as provisional in the home's own log, and extend them once the pause is known.

A model fixing expiry worked that design through, and did not build it.

- The returning servers may elect one of their own, which never knew of the pause. So the extension must come from the log alone: the time by most servers, less the last provisional time, which the leader must then log every second.
- That gap is also left by any spell without a leader, with no clock stopped. Every such spell in an ordinary outage would make the home's items late by its length, until the longest provisional deadline had passed.
- Deadlines are on the ground too, where `ttl_s`, backups and `recover` read them, so those would stay early unless each item were written again.
- Survivors that are paused as the outage begins still take their time for confirmed when they wake, so their first deadlines would not be provisional.

So it narrows the bug, and makes items late on a far commoner fault. By the two histories above, no rule keeps both the promise of never early and that of under 5 s late while it takes such puts.

## Attempts

A model then built both ways out, and landed neither. Three of five servers are out, the other two are paused for 30 s, and 30 items are put before the three return. Each case ran with ten seeds in the simulator.

**Set the time back.** The control range's leader remembers the time that it gave out during the outage. When most servers return with a later one, it logs the difference as a leap. `norIfAllAre` passed.
Items with 15 s to live still went 12 s early in eight runs, since a returning server led their home half a second before it was told. So a home's new leader was made to delete nothing until it had been told the time.
`ZoneOutageScenarioTest`, `PausedTimeScenarioTest` and `ExpiryScenarioTest` then had no other failure, and further cases gave this:

| Case | Without it | With it |
|---|---|---|
| The three return, together or one first | About 25 s early | None early. All older items are 30 s late. |
| The control range's leader dies or hands over within 1.2 s of that | About 25 s early | The same: the next leader knows nothing of the outage. |
| The three return during the pause | On time | Older items are over 40 s late in eight runs. |
| Two with the control range are cut off from three that keep running, and are paused for 300 s. Nothing is put. | At most 12 s late | 300 s late in every run |

The last row is why it was undone. Two machines' clocks would set the whole cluster's time back, by any amount, where no item was at risk, and early deletes would remain.
By the code, a home whose leader changed would also delete nothing while the control range is down.

**Refuse the put** while no more than half of the servers are up. `norIfAllAre` then has no item to lose. Six other cases of `ZoneOutageScenarioTest` failed, four of them with no pause at all:
the loss of one large zone refuses every write with `ttl_s`, though each range has its majority.

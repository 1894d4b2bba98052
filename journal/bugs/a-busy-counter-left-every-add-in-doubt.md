# With more adds than one item takes, none was reported saved any more

**Found by** a model testing the core under load.

**How it showed.** Eight clients sent 250 adds a second to one item that took about 50. After 5 s every call took the whole 10 s, and each add that was applied ended as `outcome_unknown`.

**Cause.** A client sends the writes of one item one at a time, so the servers' admission never saw the excess. The client's line grew until its head was always about to time out.

**Fix.** A line that has grown by a second's work while it was moving is limited to that much, and the excess is refused at once.

| Rule | Verdict, by arithmetic |
|---|---|
| Refuse while the oldest has waited a second | Refuses during one failure's stall, and behind any burst. |
| The same, once that wait has risen for a second | At five times the capacity, 9 s of work are in by then. It then refuses all until the line is empty, and starts again. |
| Compare the line's growth with what it has served | Chosen. |

A model that tried to break the fix kept a line alive with three patient callers, and added one burst. That step passed for growth, and the three were refused. The line's largest step no longer counts.

**Cost.** One more look-up for each single write. A burst that lasts over a second, at several times what the item takes, counts as lasting.

**Test.** `BusyItemScenarioTest`.

**The fix refused too early.** A model testing a drain on busy cores had adds refused that 0.5.0 saved. A second of growth was enough, though the calls had ten. The limit now begins only once the line also holds half a timeout of work. So a slight lasting excess first waits up to that long. The test is `anExcessThatPassesWellWithinTheTimeoutRefusesNone`. The drain was not run again.

**The fix missed full lines.** A model trying to break it paused all servers for 8 s, or gave the client a timeout of 1 s. Nearly every add then ended in doubt again, for as long as the load lasted.
A line that holds a whole timeout of calls cannot grow, since its head expires as fast as its tail fills. Now a write whose turn comes with less than twice an add's time left is refused unsent, and that also sets the limit.
Writes that expire unsent no longer count as the line's pace. The test is `soItIsAfterALongStallAndWithAShortTimeout`.
At first that also refused writes as `overloaded` during an outage, which `ShortTimeoutScenarioTest` caught. Behind a write that had no answer they are now `unavailable`.

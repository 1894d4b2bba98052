# `expire` skips a second outage

**Open for separate runs.** Items are late, and never early.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** All machines were off twice. `meander expire --apply` was run for each outage, and the second run changed nothing.

**Cause.** The command tells an item's age by its version, and the first run's patches give every item a new one. That is also what makes a repeat harmless.

**What was done.** The command took one outage, so there was no way to count two. One run now takes any number, and takes off each item those that came after its write. The manual and the option's help say so.

**What is left.** A second run still passes over what the first has changed. Nothing in an item tells those patches from a client's write, which must be left alone, or it would expire early.

| Idea | Why not |
|---|---|
| Record the versions that a run's patches got | Clients' writes get versions between them, so it takes a record for each item, kept for as long as the item lives. |
| Refuse a run whose last outage ended long before the machines came on | That is also how an ordinary reboot since then looks, or a cautious `--off-until`. |

**Test.** `ExpireCommandTest.oneRunTakesEachOfTwoOutagesOffTheItemsFromBeforeIt`. The end of the other test there shows what is left, as a known issue.

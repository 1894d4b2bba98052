# With a long lease, one server's death left writes in doubt

## Found by

A model testing the core under faults.

## How it showed

With `lease.ms` at 60 s, a server is killed. The writes that were in flight end `outcome_unknown`, as "its home no longer remembers it", though their client would wait for 150 s.

## Cause

A retry waits behind its own change until the dead server's lease has run out. That change's receipt was held back for 30 s, whatever the lease, and then forgotten as usual.

## Fix

It is held back for one failure's stall besides, which follows the settings.

The first test passed without the fix: the planner had moved the home's lead off the server that it killed. It now breaks the client's link instead.

**Still open:** with a lease of 60 s, 1,230 of 25,000 writes on real processes were refused, since some ranges held writes for longer than one stall. In the simulator some of those
also end in doubt; it shows with 20 s, and not with 6 s. A guess, not checked: a range that changes its leader during the wait begins it anew.
`LongLeaseScenarioTest.norDoesItWithTheLongestLeaseAndManyRanges` is its expected failure.

## Cost

While a change waits for its ground, its home keeps receipts for 4 s longer with the default settings.

## Test

`LongLeaseScenarioTest.aLeaseThatOutlastsTheRetentionLeavesNoWriteInDoubt`.

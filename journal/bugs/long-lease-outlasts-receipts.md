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

Some ranges held writes for longer than one stall all the same: [a split began the wait anew](a-split-renews-a-dead-lease.md).

## Cost

While a change waits for its ground, its home keeps receipts for 4 s longer with the default settings.

## Test

`LongLeaseScenarioTest.aLeaseThatOutlastsTheRetentionLeavesNoWriteInDoubt`.

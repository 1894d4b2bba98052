# The bounds of ranges show where other layers' items are piled (open)

**Found by** the model that hid other layers' keys from grants.

**How it shows.** 300 items of a hidden layer share one spot, and their range splits. Any grant finds that spot's cell in the map.

**Cause.** All layers share their ranges, and a pile must be split among servers like any other load. A bound within a pile can only be at its cell.

**No fix is possible while layers share ranges.** These were weighed, on paper:

| Way | Against |
|---|---|
| Round the bounds in a grant's map | A query asks only the servers whose ranges it meets. So a grant finds the true bound by some 60 small searches. |
| Never split within a cell | A pile would grow on one server without limit. |
| Let grants in only through gateways, without the status | Java clients of 0.5.0 that have a grant would stop working. |
| Give each layer ranges of its own | It would work, but changes every stored key, and a search of several layers would ask that many times the servers. |

**Less through gateways, in 0.7.0.** A gateway gives a grant no ranges in the status, no servers' loads and no `explain`. Without the last, the 60 searches above show nothing.
Two ways are left, both from reading. A feed's cursor names its range and next key during a snapshot. Sealing it would take a key that all gateways share and that outlasts a change of credentials, and would tie it to gateways. And unsorted answers come range by range.

**Test.** `GrantsTest.aGatewayTellsAGrantNothingOfRanges`, and `HiddenLayerScenarioTest.norAtAPileOfHiddenItems`, which is expected to fail.

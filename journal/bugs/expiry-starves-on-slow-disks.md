# On slow disks expiry fell ever further behind

## Found by

A model testing the core under faults.

## How it showed

Every sync took 250 ms longer, and 1,000 new items a second had 3 s to live. The cluster was healthy, and searches showed items up to 37 s past their time.
The worst grew by a second each second.

## Cause

A late queue invited 32 expiries a tick, and took clients' writes at the full rate. Due items were offered in key order, so the same ones always came last.

## Fix

A late queue invites 32 and half of what it finished in the last tick. Expiries count among those, so their rate settles just above the clients' own.
Of the due items that one look finds, the oldest go first. The same run now shows nothing over 3.1 s late, and saves as many writes.

## Cost

A queue that is overloaded and has items due gives up to half of its capacity to them.

No order makes deletes faster than the servers write. 200,000 items that fell due together on three servers, which shared four cores, were gone after 6 and 8 s in two rounds, and after 9 to 11 s in the tester's:
2.5 s until the first went, and then about as long as it had taken to put them. The documents now say that.

## Test

`MassExpiryScenarioTest.onSlowDisksExpiryKeepsUpWithTheWrites`.

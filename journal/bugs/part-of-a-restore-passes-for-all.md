# Searches answered from a cluster that was only partly restored

## Found by

A model that went through the known issues on real servers.

## How it showed

During an unfinished restore a search counted 41,299 of 400,000 items, with no error. `status` said healthy. The documents admitted it.

## Cause

A restore closed only the homes, and only to writes. A search touches no home.

## Fix

Before it loads an item, a restore has every ground range and home log its number. Such a range refuses reads by itself, so a search still needs no home and no control range.
The drop of the restore's layer already visited every range, and now opens the ground too. Leaders report the state, and `status` lists it.

- Closing a range at its first restored item would have needed no new request. But ground that has not had its turn would answer "nothing here".
- A marker item in each range would not survive a split, and a range may begin in the middle of a cell, where no position need lead to it.
- The descriptor would have carried the state to `status` for free. But the drop must open the range, and its entries change only the range's state.
- The new request also closes the homes. That replaced a search for a name that hashes into each home, of up to four million tries.
- Ground that `recover` takes from a copy of before the restore's end would have stayed closed. It is now told what the other ranges know, as homes were.

A home still answers a get in the restore's own layer, and a count of all its items, since the restore needs those.

## Cost

One entry in each range, at each start or resumption of a restore. A search reads one more field of each range. `layers` fails during a restore, so one is given up by dropping its own layer first.
The restore command of 0.4.0 does not close the ground.

## Test

`RestoreScenarioTest`, and the rules `restore-*` of `sim/mutate`.
On three real servers, counts throughout a restore of 400,000 items gave 0 (22 times), the refusal (230) or 400,000 (43), and nothing else.

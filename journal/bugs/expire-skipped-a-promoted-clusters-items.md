# On a promoted cluster, `expire` left overdue items and reported success

## Found by

A model testing the standby.

## How it showed

After an outage of 40 s it printed "Deleted: 0. Shortened: 0." for 20 items.

## Cause

It tells old items from new by their versions, and a promoted cluster's are ten years ahead. That lead was not even constant: the wall clock was no floor for such a version clock, which stood still in each outage. For the same reason, versions went back with a disk that was put back, and `recover` took the lead for drift.

## Fix

A server that starts raises its version clock to the wall clock plus its whole leads. It counts those against the saved cluster time too, since a wall clock that is years behind would give an ordinary cluster one. `expire` and `recover` take the lead off. Items that still lie in the future are counted, and the command then fails.

Two other ways failed on paper. Taking off the present lead alone moves old items to just before the restart, where they cannot be told from new ones. And the clock's reading at each start would have to be kept for good, and merged over servers that stopped at different times.

## Cost

The command still dates an item by its version. It refuses to date those of servers of 0.7.0 that have lost their lead.

## Test

`PromotionScenarioTest#aPromotedClustersVersionsKeepTheirLeadThroughAnOutage`, and `ExpireCommandTest#anItemOfAPromotedClusterIsDatedWithoutTheLeadOfItsVersion`.

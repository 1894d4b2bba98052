# Timeouts, stamps and pending values

Three faults that a review of the write path found. Each has a test that failed first.

## Timeouts assumed the default lease

"Longer than an election and a lease" was a literal in a dozen places. With `lease.ms=6000`, a follower's death refused writes although every range had a majority.
We could have narrowed the settings' bounds, but a cluster keeps its lease for good, so existing ones would have stayed broken. All now come from `Failover`, which
the map holds: the lease from any descriptor, and the election time from the server's settings, or for a client from the map's replies.

Our first version also shrank them for short settings. One of 16,000 seeds, with elections of 0.3 s, then refused a write behind a broken link: finding a detour takes
the same time whatever the settings. They now never fall below the defaults' values.

## One client could move the version clock

A version must exceed its write's stamp, or a very late retry could apply twice, and the clock followed every version. So one stamp could take all servers to the year 2200.

| Option | |
|---|---|
| Refuse stamps over a minute ahead | A minute at a time still adds up. So does a client whose clock merely runs fast. |
| Keep receipts by stamp, and leave versions alone | It changes what an entry does, so replicas that applied an old log under old and new code would differ. |
| **Let versions lead the clock by 0.8 s at most, and never follow that lead** | Kept. The state machine is untouched. |

The lead must be less than the shortest retention, 1 s: floors and forgotten receipts are then behind the clock, so it may still follow those. Folded puts use up versions too, and count against the same lead.

A client whose stamps are refused as ahead cannot lower them, since a home takes a lower stamp for an old copy. It takes a new id. A write in doubt keeps its id and stamp.

## Pending values were written at every checkpoint

A home's record held its pending changes, values and all. Rows would be the natural place, but a new leader needs the changes before it has loaded any rows, and so does a replica that applies an import
without them. They are records of their own instead, which only the checkpoint and the start know of (`PendingRecords`). The first checkpoint that meets a change leaves it
where it was, since nearly all end before the next.

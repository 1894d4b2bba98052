# One batch of moving patches ran all servers out of memory, and again after each restart

**Found by** a model testing the guards against bad input.

**How it showed.** Three servers with heaps of 512 MB held 600 items of 1 MiB. One batch of 39 KB gave each a new position on another range's ground.
Servers exited within 20 s, and again after every restart, with no client connected.

**Cause.** A patch is admitted by its own size, some 60 bytes. Its old ground answers with the whole item, which the home queued for the new ground and
counted nowhere. The limit of 4 MiB was for one entry, and the steps past it were repeated at once. The patches were logged, so each new leader drove them all again.

**Fix.** Every step passes `Forwarding`, resumed ones too. One that leaves its range waits until there is room for an item like the last ones. If the item
does not fit after all, it is dropped and fetched again, which is safe since the old ground has changed nothing. Reserving the worst case, 1 MiB a
patch, would need no dropping, but would allow only some dozens of small moves at a time.

The same growth had three twins. The old ground's leader held the items until their entries were complete, and now lets go of those past a total. A parallel
round of applying held the results and changed rows of all ranges at once, and now leaves such entries to their ranges' own turns. And a change stayed in its
home after its write had been answered as in doubt, and so had left the count of writes; pending changes now have a total too.

At first a move was charged to both of its ranges throughout. A model testing the fix then found that items stuck on their way to a range without a majority held up
all other patches out of their sound origin. A move is now charged only to the range that it waits for. Eight or more such ranges at once
[still filled the room](patches-wait-for-other-ranges.md).

The first scenario test passed without the fix: its two places lay in one range, and the planner had moved the homes.

**Cost.** The batch takes about 35 s on four busy cores, so most of its patches end as `outcome_unknown` and take effect afterwards. Their size is not known
in time to refuse them. Entries with patches that leave their range are not applied in parallel.

**Test.** `HeapScenarioTest.patchesTakeFromTheirOldGroundOnlyWhatTheNewGroundHasRoomFor`, `ForwardingTest`.

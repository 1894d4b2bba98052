# Recovery from a lost majority

## The problem

With two of a range's three disks gone, nothing could bring it back. Homes are hashed, so the damage was not local: a share of all
writes failed in every city, and no export could finish. Set-aside folders were kept, and nothing could read them. None of the seeds
reached this, because they waited for full replication before each fault to a disk.

## Decisions

**A coordinator that keeps nothing, outside the servers.** The control range may be among the lost, and with it the only place that
could remember a recovery's progress. So every step follows from what the servers hold, as the steps of a move follow from its
descriptor. Sealed replicas stay leaderless and held ranges stay held, so the next run finds what is left to do. It runs on `Loop` and
`Network`, so the simulator runs the code that ships.

**New ranges, and not a forced change of members.** The usual way is to rewrite the survivor's configuration in place. That covers one
case of five. The best copy may be in a folder; it may predate a split, so that it is best for only part of its span; there may be none;
or it may be on a disk that its peers refuse to talk to. Founding a new range from rows covers them all with one path, and the old
group's messages cannot reach a new id. Generations get an epoch, so that a cut-off majority that goes on splitting never overtakes it.

**The whole log counts.** After a restart, up to `checkpoint.ms` of acknowledged writes are only in the log, among them splits and merges.
`Rebuild` replays them through the ordinary states in memory. Copies of one range are ranked as Raft ranks logs. Ranking by generation
would be wrong there: a deposed leader's log can end in a split that never committed.

**Three voters from the start.** The first plan was one voter, grown by the planner as a new cluster's ranges are. But three servers that
lose one for good while restarting could then never serve again, although two of three serve on any other day. The third seat now
goes to a disk that is gone, which repair treats like any other.

**Old disks are set aside, and read from there.** In a restore from snapshots all disks but the newest are proven old, yet each may hold
the best copy of something. Making peers forget their sightings would also have woken those disks' other replicas, with votes and
entries missing. Giving them up and reading their folders needs no exception in the rollback detector.

**Writes stop while homes and ground are compared.** The alternative was to mend online, with a compare-and-set on each home row. A
busy item would fail that for ever, and an item created and deleted between the two reads would come back. The read-only audit does run online: it
reads twice, and counts only what looks the same both times. Its first version compared only the home's version, which is fooled by a
move that is still pending.

**A home's mark tells a missed delete from a missed insert.** Ground has an item and its home has none: which of them went back? A home's
versions only rise, so it has known every version up to its mark. This is why the mark is raised only after the last row is mended, and
why a home with a bad block is not used at all.

## Wrong guesses

- *A jump in the generation harms nothing.* A replica's id ends in the low 23 bits of the generation at which it joined. When an old range
  absorbed a recovered one, those bits went back, and servers refused the new replica as one that they had already removed. 2 of the first
  12 runs under load hung in a move. A merge now takes the higher epoch and the higher count separately.
- *The best copy of each range is the best that can be done.* On six real servers with a million items, restored from snapshots between
  which 20,000 had moved, 3,384 items vanished: gone from the newer copy of their old range, and not yet in the older copy of their new
  one. They had been saved long before any snapshot. Searching the other folders for them is `Rescue`. A second such run, with its own placement,
  set 2,777 items back and lost 988. No search can help where all the snapshots of the old range are later than the move, and all those of the
  new one earlier. That is the likely fate of those 988, but it was not checked item by item.
- *Any older copy is better than none.* In a run of `meander check`, a second recovery took an item from a folder that the first had left,
  with a value that had been deleted two minutes before. Only the disks of the lost ranges are searched now. The new descriptors name them
  until they are released, so that an interrupted run searches the same ones.
- *A range with a leader is not lost.* In one of 16,000 seeds all of a range's servers went back to before a split, while another server ran on
  and kept the parts in the map. The range had a leader, and no client would go to it. It now counts as lost.
- *Telling a given-up server when it next speaks is enough.* Two paused replicas hear from each other a round trip after they wake, and
  from anybody else only after dialling again. In the simulator they renewed their leases. A server that has stood still for as long as a
  survey takes now asks for its own record first.
- *The sound half of a damaged home can be used.* The plan judged each part of a logged split by itself, and the rebuild, which replays the whole copy, refused
  it. One seed in 48,000 stopped there, and would have every time.
- *Some server always answers.* When every disk is given up, all servers restart at once, and the census found none.
- *A server that is given up can always join again.* The founder may have been started with no `--join`. `meander check` met that when its first fault
  paused that very server. It now keeps the addresses from its last map, for as long as its process runs.
- *Any older version will do for an item that has lost its newest.* One from before a drop of its layer was taken, and another home, restored to the middle of
  that drop, then repeated it and erased the item from the ground alone. A home's remembered cut now counts as a delete.
- *Sorting the evidence by name is cheap enough.* It was three quarters of the coordinator's samples. Grouping by the names' hash, as pages
  come in, took a look at a million items from 15 s of user CPU to 10.

## Left out

- Two servers that are cut off together cannot be fenced: to them it looks like the death of the third. A lease from a wider quorum
  [closes part of that](bugs/cut-off-servers-go-on-after-recover.md).
- The comparison sends every name to the coordinator, and reads all the ground once a pass. Digests by bucket would spare most of that
  when little differs. It has been run with a million items only.

## Three seeds of 6,000

On 05081cc, none of them a wrong answer. In 3005826 [the last copy was not used](bugs/recover-ignores-a-given-up-disk.md). In 3003496 and 3005536 `recover` stopped, since it had
[let a server join whose build was too old](bugs/recover-enlists-too-old-a-build.md).

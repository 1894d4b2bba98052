# Old copies in two zones confirmed each other

**Found by** a model that reviewed [an earlier fix](a-recorder-was-an-old-copy-too.md), by argument. The simulator then showed it on 6, 9 and 12 servers.

**What happened.** Zone C is off. The disks of A and B are copied, and the two zones save writes. One server of B dies, the others are restored, and C returns. Searches lacked the writes, though the dead server held them.

**Cause.** That looks like power that fades zone by zone. The restored servers of B had seen A's copies to their end, and the only sound zone had seen nothing.

**Fix.** Under the [rule for restored zones](a-restored-zone-confirmed-itself.md), a zone counts as away if its peers all missed the disk's end, and no peer has run throughout.
We first meant to ask for a current sighting from the third voter of each range. But a voter that has just joined has none, so a plain loss of power during a move would have needed an operator.

A model that tried to break it found an outage that 0.5.0 heals. Of six servers, one was being restarted as all lost power, and the other of its zone stayed dead. That zone counted as out, and four servers waited.
We then took one peer that missed the end, beside a silent one, for no sign that their zone was out. The next model lost writes with that, on zones of two, four and two servers, when one server of the zone that had been out came back 12 s late.
So that was undone, and the outage waits (`OutageScenarioTest.thatNeedsOneVouchIfTheTwoAreAllOfAZonesPeers`).

The last idea was to allow it only where the silent peer is the one server that is away. It was dropped by argument, and not built. Let c1 be down, and copy its disk and zone A's as zone B loses power. Then c1 returns, and A and C save writes.
Now c2 dies, and A and c1 are restored. Every disk that answers is as after the harmless outage, so a rule that heals that outage loses these writes.

**Cost.** Power that fades, or a slow shutdown, needs `vouch --all` if a server stays dead.

**Left.** If the dead server is restored too, every voter answers and no disk holds the writes. That is a restore of the cluster.

**Test.** `HiddenWritesScenarioTest.oldCopiesInTwoZonesDoNotConfirmEachOther`.

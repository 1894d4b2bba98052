# A restored zone confirmed itself

**Found by** a model testing durability, on real processes. The journal had [named the history](a-recorder-was-an-old-copy-too.md), and the fault model had been reworded to leave it out.

**What happened.** Zone C loses power as zone A's disks are copied. A and B save 1,000 writes. B dies, A is restored, and A and C start. All were ready within 13 s, and answers had 1,238 wrong items. On twelve servers 0.4.0 had waited.

**Cause.** To C, the copies look as if they had lost power with it. 0.5.0 was made to heal a loss of power that leaves a zone dead, which is the same history to every running server. For that it let A's own zone count as witnesses.

**Fix.** The cluster's word confirms no disk any more. Only the peers do, as in 0.4.0, and the cluster can overrule them: a server waits if several are away, and they are a quorum with its own zone.
That made the fingerprint of the recorders, the open pairs, their ageing and the check of all ground needless. The gate and the reports stay, since they are why going on takes a quorum.

| Attempt | Result |
|---|---|
| Go back to 0.4.0's rule alone | Rejected: it loses on 6, 9 and 24 servers, where watchers of the own zone make up the majority of peers. |
| Allow one silent voter, and ask nobody else | Rejected by argument. A server with one voter in the dead zone is confirmed, and serves that range. And in a large cluster two dead servers would need an operator. |
| Apply the rule only where no peer ran throughout | Too little. If B had been away, and C is cut off and not without power, C's word is at first hand. The simulator lost writes that way on 6 and 12 servers. |
| Apply it always | Too much: no server could restart beside a dead zone. So it is waived if a peer ran throughout and another holder of the own zone serves. |

Seed 464 then showed a wait that the cluster's word had covered up. A server without replicas had missed the last seconds before a loss of power, and counted against the peers' majority, though a dead one does not.
Now neither does (`RollbackDetectorTest.aSpareThatMissedTheEndCountsNoMoreThanADeadOne`).

**Cost.** These outages healed, and now need one `vouch --all`. Each leaves some server dead; if all return, nothing waits.

| Outage | Servers, in the simulator |
|---|---|
| All lose power, and a zone stays dead, or three of twelve servers | 6 to 48 |
| The zones lose power 2.5 s or more apart (1.5 s heals), or three servers go every 1.5 s | 9 to 24 |
| The site is shut down over 7 s or more (4.5 s heals) | 9 to 24 |
| Two zones die 3 to 4 s apart, and one returns | 9 to 24 |
| All are killed while another is down | 5 |

A start beside a silent voter now greets every holder once.

**Left.** A loss of power with one server dead must heal, and so must a restart beside a dead zone. Their twins still lose writes, and are the fault model's case. Where a zone is one server, this bug's history is such a twin.

**Tests.** `HiddenWritesScenarioTest.aZoneThatWasCopiedAsAnotherLostPowerWaits` and `soDoesOneThatWasCopiedAsAnotherWasCutOff`; `AnswersTest`. `OutageScenarioTest` has what heals, and the waits as expected failures.

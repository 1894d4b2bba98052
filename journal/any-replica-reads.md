# Letting any replica answer

## The problem

If only leaders answer, a search must visit the leader of each range that it meets, one server carries a hot spot, and a
dead leader stops queries for an election. In a placement model of 2 billion items on 399 servers, servers touched (mean /
p99) were:

| Policy | 600 cities, 1 km | 30 cities, 1 km | 30 cities, 20 km |
|---|---|---|---|
| A stretch of curve per server, leader answers | 1.22 / 3 | 3.08 / 9 | 26 / 82 |
| Staggered territories, any replica | 1.00 / 1 | 1.30 / 3 | 9.5 / 28 |

## Options

| Option | Price |
|---|---|
| Leader only | The above. Still available as `reads.followers=0`. |
| A follower asks the leader for a read index per query | A second server on every query, which breaks locality and cannot step round a paused leader. |
| Leases, with writes waiting for every holder | One more round trip per ground step, and one stall of a lease term when a holder dies. Chosen. |

## What changed when it was built

- **A reader is dropped in one step, not two.** On paper a dropped reader "counts as a holder until that entry is
  complete", which a new leader cannot know without a second list. Instead the leader first stops granting, and logs the
  drop only when the last grant has run out. The descriptor's list is then always a superset of the holders.
- **A follower's ask needs no confirmation round.** It carries the follower's term, and leader plus asker are a majority
  of three. Only the leader's own lease and a learner's need a round, which rides on the heartbeat. In a steady range
  echoes have since replaced both asks and rounds ([pledges.md](pledges.md)).
- **The lease term is in the descriptor.** As a per-server setting, a new leader with a shorter term than the old one
  would wait too little: a wrong answer from a configuration slip.
- **The ticket hides the time of asking**, XORed with a random salt, so a grant meant for an earlier process decodes to
  nonsense and no table of asks is needed.

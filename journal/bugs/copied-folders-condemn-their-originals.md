# Servers on copies of a cluster's folders had the originals' sound disks given up

**Found by** models testing the operator's tools, and which cluster is which.

**How it showed.** In three ways:

- A restore drill ran beside the live cluster. `recover` on the drill gave up the live disks, and sometimes made the two clusters one.
- A staging cluster kept calling the one live server that had not been copied. That server then proved the live ones old.
- A server was moved, and its old machine started the old folder again. The two took the address from each other without end, and writes failed.

**Cause.** A copy has its original's cluster id and node id, and nothing told it from a server that had moved.

**Fix.**

| Where | Rule |
|---|---|
| `Relocation` | A server that is listed at another address first asks who is there. If it finds its own id on a confirmed disk, it stops. |
| `Impostors` | Batches, steps, snapshots and orders are taken only from the address that the map lists. |
| `Membership` | A greeting gives a server's address only to its seeds, unless it has just moved and none of them answers. |
| `Roster` | A report does not move a server that is up. |
| `Census` | `recover` asks every address that anybody remembers, and stops if two servers have one id. |

The rule for greetings at first shut out a server that had moved while another was paused, once their only seed died. A model testing the fix found that. The one that missed the move now follows such a
greeting if both have been without a control range for 6 s, and the listed address is vacant.

We weighed having a sighting name its address, so that the originals could disown it. But the server in between had by then taken the copies' entries too. A new cluster id for copies would be a feature, and would not help whoever forgets it.

What cannot be told apart: copies that start while their originals are down, and that name a live server in `--join` or find none of their own seeds, or have no control range while that server has none. That is a move, and the originals are then the old copies.

**Cost.** A server that has moved waits up to 1.5 s if its old address is silent. One that has missed a move, and knows only dead servers, takes 6 s longer to learn of it.

**Test.** `CopiedFolderScenarioTest`. Its `copiesThatAreToldToJoinALiveServerAreTakenForTheOriginals` is the case that stays open.

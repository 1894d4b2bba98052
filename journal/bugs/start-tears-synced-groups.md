# A loss of power during a start destroyed synced groups of the log

**Found by** a model testing losses of power, on real servers under a shim that drops or spoils what is not synced.

**How it showed.** In two ways. A cut during the first start on folders of 0.2.0 undid an acknowledged put on all three servers, or left them unable to elect.
And a second cut, during the start after a first, made three sound disks call themselves damaged.

**Cause.** Every start wrote the last whole group again in place, since a killed process or a failed sync may have left it in the page cache alone. A loss of power may spoil
any page that is being written, and that page was usually synced and acknowledged. In format 1 it also held up to seven earlier groups, and the first new group began in it too.
`PowerLossTest` spoilt only pages whose bytes changed, and these did not.

**Fix.** The pages concerned are first copied to `data/log/tail`, and recovery reads a sector there if it is spoilt in its segment. A log that ends within a page gets an empty group
that fills it, under the same protection and after the remains of a torn group are erased, so that the two cannot be spliced.

The first plan was to write a new segment and rename it over the old one. That needs 4 MiB, and a server must start on a full disk with only its ballast of 1 MiB.

**Cost.** Two more syncs at each start, and room for one group. 0.3.0 ignores the file, so going back to it just after such a cut is as it was before.

**Test.** `PowerLossTest`, whose volume now spoils any page that was being written. `aStartPutsNoSyncedGroupAtRisk` and `neitherAMigrationNorTheFirstNewGroupPutsAnOldOneAtRisk` cut at every step.
Both failed before the fix, and so did two of its older tests.

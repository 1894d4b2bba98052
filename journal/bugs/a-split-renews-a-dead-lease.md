# With a long lease, a server's death failed a few percent of writes

**Found by** a model testing the core under faults.

**How it showed.** With `lease.ms` at 60 s and one server killed, 1,230 of 25,000 writes on real processes were refused. In the simulator some also ended in doubt.

**Cause.** Writes pile up in a range while its leader waits out the dead reader's lease, and may take it past its limit. The leaders of its parts are new, and a new leader must wait a whole lease for
every listed reader. So writes waited up to twice as long as any timeout allows for. The earlier guess, a change of leader, was near: a handover already waited for this reason, and a split did not.

**Fix.** A range does not split while one of its readers is silent. Passing the age of each grant on to the parts would also do, but would change the rules that leases rest on.

On real processes with a lease of 20 s, 0.3.0 refused 32 of 5,366 writes after a kill, and this refused none.

**Cost.** After a server's death, its ranges split up to one lease later, or 2 s with the default.

**Test.** `LongLeaseScenarioTest.norDoesItWithTheLongestLeaseAndManyRanges`.

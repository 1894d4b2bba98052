# Reads failed beside a full follower and a dead server

**Found by** a model trying to break the fixes for full disks. The build before them fails too.

**How it showed.** One follower was kept at 2 MB free under puts of 900 KB, and another server was killed. All 60 searches and gets that were sent 4 s later failed. A full range is promised to answer them.

**Cause.** `LogBudget.admits` refuses the entries that the follower lacks, so a new leader never commits in its term.

**Fix.** A leader that has applied every change in its log has the newest state, though it cannot commit. As a `Caretaker` it answers gets after a confirmed round, and renews its own lease. This needs cluster version 4.

**`status` lagged behind the fix.** It heard only from leaders that had committed, so it still said that such a range's queries fail. A caretaker now names its ranges in its report, and they have a problem of their own (`statusSaysThatOnlyItsWritesFailThen`). The planner still takes them for leaderless, since they could log no order.

**A first design was unsafe,** on paper. The dead leader's log may hold the caretaker's removal from the readers. Elected again, it would commit that and overlook the lease. Lease rule 9 makes such a candidate wait until the lease is over.

**Not taken.** The follower could log what it has no room to retire. It may be behind by more than is free, and would stay full for good.

**Cost.** An election takes up to a lease time and one more round, if a term has been skipped while a change of the descriptor is not known to be committed.

**Still open.** A range stays unavailable if its new leader holds a change that it does not know to be committed, as when the old one died amid a write. It may have been acknowledged, or may yet be overwritten, so neither answer is safe. Listings, counts of layers and feeds need a leader that has committed.

The tester's script, asking 14 s after the kill on a very busy machine, held in six runs of eight. Five of those showed the new problem in `status`. In the other two, all 60 reads failed. The one whose logs we read had lost its last space amid a write to the disk, so that the full server's log had stopped and no leader was elected. That is the known issue of a server that stays full.

**Test.** `FullFollowerScenarioTest.readsGoOnWhenItIsBehindAndTheLeaderDies`, and `LeaseRulesScenarioTest` for rule 9. `searchesGoOnWhenItIsBehindAndTheLeaderDiesAmidAWrite` is expected to fail.

# A clock that was far behind erased an archive

**Found by** a model mending the missing `changes`, by reading.

**How it showed.** Only in the simulator. The archive's machine came up with a clock a year behind, and the archive deleted every base. When the clock was put right, the new base claimed the whole year, and gave the present state for any time in it.

**Cause.** A clock that goes back is taken to have been ahead, and all later times are given up, by the same `Catalog.rewound`. A leap forward looked like a time in which the archive had been away.

**Fix.** The bases stay, as [when the changes are missing](an-archive-without-changes-deleted-its-bases.md). A leap forward ends the times of a base too. It is told from a pause by comparing it with both the monotonic clock and the cluster time.

Keeping the old times in service was thought through, and dropped. One clock cannot say whether it was wrong before the step or after it, and either guess gives some time the state of another.

**What is left.** A clock that is put right while the archive is not running is not noticed. Times need right clocks, as the manual says.

**Cost.** A leap of over 10 s costs a new base.

**Test.** `ArchiveScenarioTest.aClockThatGoesBackDeletesNoBase` and `aClockThatWasBehindForAWhileServesNoTimeThatItHasLeaptOver`.

# Recorders withheld a restarted partner's saved count

**Found by** a review of [the fix for a restart that ended a pair](a-restart-ended-a-pair.md), and then scripted.

**How it showed.** A and B are a pair, and outlast the others' power by a second. A is set back to that moment. The others and B return, B dies again, and A starts. It was confirmed, and 20 acknowledged writes were missing.

**Cause.** The restarted B had reported its saved count of A's syncs, which proves the copy old. Recorders answered only with B's report from before the restart, whose count was lower.

**Fix.** They answer with both. The starting server takes the higher count as proof, and the earlier report for all else.

**Test.** `HiddenWritesScenarioTest.aRestartedPartnersSavedCountProvesTheCopyOld`, which catches the mutation `saved-count`.

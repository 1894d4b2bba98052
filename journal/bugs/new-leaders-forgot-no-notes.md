# A range whose leader kept changing forgot no notes or receipts

**Found by** a model testing heavy load, from reading. The simulator confirmed it.

**How it showed.** With a new leader more often than once a retention, no note was ever forgotten. They would pile up until moves were refused.

**Cause.** Each term as leader began the retention anew.

**Fix.** A replica adds up the time of all its terms (`Retention.Samples`). The time in between does not count, so an outage still uses up none of it. With three replicas in turn, notes last for about three retentions.

**Cost.** None.

**Test.** `RetentionScenarioTest.notesAreForgottenThoughNoLeaderLastsForTheRetention`.

# The standby of a standby claimed writes that it lacked

**Found by** a model following other testers' leads.

**How it showed.** The first mirror of a chain was dead. The second standby showed a lag of 0.1 s, and `promote` printed a time 9 s after a write that it did not have.

**Cause.** A stream is dated by its reader's own calls, which say nothing of how late the source got its changes.

**Fix.** A mirror refuses a source that is a standby, when it starts and at each comparison. Adding the two lags would work too, but nothing needs a chain: any number of standbys can mirror one source.

**Cost.** A chain must be set up anew.

**Test.** `MirrorScenarioTest.aStandbyIsNoSource`.

# A wall clock that was behind hid a dead mirror

**Found by** a model following other testers' leads.

**How it showed.** With the standby's clock an hour behind, its lag was 0 for 40 s after the mirror's death, and would have been for the hour.

**Cause.** The lag was one machine's wall time less another's, cut off at 0. Archives' lags were the same.

**Fix.** A reader reports its lag by its own clock, and the control range adds the cluster time since. The status shows the larger of that and the old figure, since the cluster time stands still while all machines are off.

The standby's time for this is in no reply. A mirror of 0.7.0 compares the state that it gets with the one that it sent, and would have started again for ever.

**Cost.** New logged fields, so for a standby it holds from cluster version 6.

**Test.** `MirrorScenarioTest.wallClocksThatAreBehindHideNoLag`.

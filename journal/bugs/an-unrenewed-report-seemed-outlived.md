# A report that was no longer renewed seemed outlived

**Found by** a review of [renewals to the sample alone](../growth-costs.md#two-bursts-at-a-zones-loss), and then scripted.

**How it showed.** Among 24 servers with a zone dead, a pair report went to all because the sample was late. Seven seconds later all lost power, and the partner stayed dead. A sound disk then waited for the operator.
It did not if the power went after 2 s or 12 s.

**Cause.** Servers outside the sample got no renewal, so after four beats they counted as having outlived the report. Their copies passed for recent until eight renewals had followed.

**Fix.** The renewal that leaves them behind skips eight serials. The price is that a recorder in the sample which loses touch at that very renewal does not count as recent either.

At first that counted only the servers that had acknowledged the report. One whose acknowledgement was lost has it too, so all that were sent it count now.

**Test.** `HiddenWritesScenarioTest.aLossOfPowerAfterALateReportNeedsNoOperator`, until [outages in stages were made to wait](a-restored-zone-confirmed-itself.md).

# `upgrade` counted a report that was made before it was asked for

## Found by

The model that wrote it, which noted it as a limit.

## How it showed

In the simulator only: a server's report is held up, the server is stopped in order to go back, and the upgrade counts it as having the new release. The old build then refuses to run.

## Cause

The leader went by when a report came, not by when it was made.

## Fix

A report already names the instant of the last answer to its sender. It now counts only if that is after the request.

## Cost

An upgrade takes one more round of reports: half a second in a small cluster.

## Test

`UpgradeScenarioTest.aReportThatWasMadeBeforeTheRequestCountsForNothingHoweverLateItComes`.

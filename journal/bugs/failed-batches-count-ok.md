# A batch whose writes all failed counted as `ok`

## Found by

A model testing access and monitoring.

## How it showed

With two of three servers killed, 845 of 919 batches failed their one write, and `MeanderCallsFailing` was never even pending. The same writes as PUTs
raised it.

## Cause

A batch is answered with 200 and an outcome for each write, and the metric went by the reply.

## Fix

A batch is recorded with the code of its first write that the cluster failed. Conflicts and bad elements are the caller's, and leave it `ok`. The
finder proposed a new series that counts writes; this way the alerts that people have installed need no change.

## Cost

None.

## Test

`BatchOutcomeTest`, which failed before.

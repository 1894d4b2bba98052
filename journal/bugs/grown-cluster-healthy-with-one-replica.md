# A cluster that had grown from one server was healthy with one replica

## Found by

A model testing the operator's tools.

## How it showed

After `cluster add`, `status --wait` returned at once. The first disk was then lost, and 99% of the items with it.

## Cause

A local cluster of one server sets `replicas.min` to 1, and only ranges below that setting were a problem.

## Fix

A range with fewer replicas than three, or than there are active servers, is a problem. It serves meanwhile, so raising the setting would have been an outage.

## Cost

`status --wait` waits for the copies.

## Test

`GrowthScenarioTest`.

# A cluster with many protected layers could be neither restored nor mirrored into a smaller one

## Found by

A model testing the operator's tools.

## How it showed

A source with four homes protected 1,124 layers. Its restore into one new server exited 2 after the last item, and stayed closed. Its mirror exited 2 too.

## Cause

The limit of 1,024 is for each home, and a new cluster has few. A full home also refused a layer that it already protected.

## Fix

The limit binds only a new protection by a client. A restore or a mirror copies what its source has taken.

One limit for the cluster would have to be above what any cluster has today, which is not known. Splitting a home for its policies would save nothing, since every home keeps a copy of all.

## Cost

A restored home may be over the limit, and then takes no new protection until it has split. Before cluster version 6, a policy carries no restore's number, and the limit still binds.

## Test

`ProtectedLayerScenarioTest#aFullHomeTakesTheProtectionsThatARestoreCopies`.

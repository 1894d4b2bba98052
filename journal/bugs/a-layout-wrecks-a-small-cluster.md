# One layout request made tens of thousands of empty ranges, and the cluster stopped serving

**Found by** a model testing the guards against bad input.

**How it showed.** A layout for 2 billion items, with 200,000 sample keys, went to three servers. They made 32,522 splits in two minutes, and every put failed.

**Cause.** Only the sample's size bounded the ranges that a `Forecast` planned, whatever the number of servers.

**Fix.** It plans 600 replicas for each server at most, evenly coarser, and the planner follows no forecast once the servers have twice as many, so that requests do not add up.
Refusing the layout would fail imports that are merely large. The same request now makes 463 splits, and no put fails.

**Cost.** An import of more than about 13 million small items for each server splits further as it goes.

**Test.** `LayoutScenarioTest.aLayoutFarTooLargeForTheClusterIsCutDown`.

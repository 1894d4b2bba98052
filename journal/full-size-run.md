# The brief at its full size

## The questions

One machine cannot answer these, since its packets are nearly free, its servers share a disk, and it holds six full servers at most.

**On 24 machines** of two cores and 8 GB, each with the brief's 15 million copies and default settings:

1. Does the stadium settle where packets are dear? On 0.4.0 it failed 17,000 and 52,000 calls there, and none on one machine. The cure has been shown only in the simulator.
2. Does the data stay in memory on a real machine of 8 GB, beside the page cache and the network's tunnel?
3. What do the restart of a server, of a zone and of all cost on two cores?

That is the smallest cluster on which the stadium collapsed. It also rehearses every script of the next run, and shows how much one load machine can send.

**On 400 such machines**, with 2 billion items:

4. Do layout, import, map and repair work with some 37,000 ranges? The simulator has run that many, but without their data or real costs.
5. What is query p99 at the peak, in calm and through each failure, against the floor on the same machines?
6. What gives first above the peak?

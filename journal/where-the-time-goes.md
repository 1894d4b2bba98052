# Where the time goes

## The question

Written before the run. One machine says what a server's threads compute, but its packets are nearly free, and its servers share a disk and a scheduler.
On separate machines, each with the brief's 15 million copies and its share of the peak: how much of a call's time is computing, sending, the disk, and waiting? And why are the slowest machines the slowest?

24 servers are the fewest that answer it. Each has the data and the load of one of the brief's 400, and a range's three replicas are a small part of the cluster.

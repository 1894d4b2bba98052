# `recover` stops if it must search a server that has just restarted

**Found by** the simulator's seed 9205558, the only failure among 6,000 fresh ones.

**How it showed.** A server restarted to set its folder aside. 35 ms after it was back, another failed to found a range: "it cannot search the disk of n2: connection refused". The run stopped, and had given up no item. It was not tried on real processes.

**Cause.** Not confirmed. The search for kept rows before a founding asks each voter once. No such call left the server, so its link probably still held the refusal from the restart.

**Fix.** None was tried, for lack of time. The search could wait for the link, as the command's own calls do.

**Test.** None. `sim/simulate replay 9205558` shows it.

# `recover` stops if it must search a server that has just restarted

**Found by** the simulator's seed 9205558, the only failure among 6,000 fresh ones.

**How it showed.** A server restarted to set its folder aside. 35 ms after it was back, another failed to found a range: "it cannot search the disk of n2: connection refused". The run stopped, and had given up no item. It was not tried on real processes.

**Cause.** The search for kept rows before a founding asked each voter once. A link keeps a refusal for 100 ms before it dials again, and a call on a link to a dead process fails too.

**Fix.** These requests only read, so `OtherDisks` repeats one that got no answer, for up to 30 s. An answer that is a failure still stops the run.

**Test.** `RecoveryFaultsScenarioTest.theFoundingServerAsksAgainOverANewLink`. The seed itself was not replayed, since other changes had made it another history.

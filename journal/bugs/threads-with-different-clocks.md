# A load in doubt refilled a layer after its own client had dropped it

**Found by** a model testing the clients, with a proxy that stalled one connection for 0.6 s.

**How it showed.** In a client whose second thread had started over 20 minutes after its first, a drop did not wait for a load in doubt. The layer had all its items again after 8 of 8 drops.

**Cause.** Each loop counted its nanoseconds from its own start. One thread noted until when the load could be in the network, and another compared that with its own clock. The simulator's threads share their process's clock, so it could not see this.

**Fix.** All loops of a process have one origin. Putting that one reading on a shared clock would have left the trap for the other times that a client's threads share.
The times in messages and files are durations, are echoed to the process that read them, or belong to the causal or the version clock.

**Test.** `NettyRuntimeTest.aThreadThatStartsLaterHasTheSameClock`.

**Cost.** None.

# A batch with a long filter broke the client's links

**Found by** a model testing the clients.

**How it showed.** 8,000 patches, each with an `IN` of 250 UUIDs, ended in doubt: "a message of 29912739 bytes is over the limit". So did some of another caller's puts.

**Cause.** A write's size left out its conditions and its `add`. So 30 MB were packed into what passed for 256 KiB, the link closed, and each retry packed them again.

**Fix.** They count. The client's limit on the bytes of waiting writes uses the same size.

**Cost.** None.

**Test.** `MessageSizeScenarioTest.conditionsCountTowardsTheSizeOfARequest`.

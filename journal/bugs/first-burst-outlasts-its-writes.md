# The first burst of an overload waits long, or ends in doubt

**Found by** a model measuring [storms of writes](../write-windows.md), and one testing [admission](overload-passes-for-a-slow-spell.md). It is still open.

**How it shows.** Twenty loaders keep a batch of 4,000 each in flight to a simulated range that stores about 5,000 a second. Of 212,000 writes, 65,791 end `outcome_unknown`. In a model queue, an overload
of three times the capacity that begins with a stall of 1.2 s has writes wait up to 6 s. The promise is a second or two.

**Cause.** A queue that is not late takes any burst, and one in which nothing finishes takes every write for as long as a failure can last. A home logs a write before the ground has seen it, and
from then on cannot refuse it. After 4.5 s it answers that the write is in doubt.

**Why it is not fixed.** Three promises meet: a burst is taken whole, one failure's stall refuses none, and writes take a second or two. During the stall the model queue must take 36,000 writes, which are 3.6 s
of its work, and it cannot tell that they are too many until it moves. No rule that keeps the second promise meets the third there. The rest, up to 6 s, comes from letting a queue double after a stall, without which
a server's death [refused writes](../admission.md). Likewise 80,000 writes taken whole are 16 s of work.

**The attempt.** A server logged only as many writes for a ground range as that had finished in the last second, and 2,048 at least. It held the others before the log, and refused those that had waited too long.

| Held for at most | In doubt, of about 200,000 | A burst of 30,000 single puts, which is 6 s of work |
|---|---|---|
| Nothing is held, as today | 65,791 | All saved |
| 3.5 s | 5,884 | Not run |
| 2 s | 14,482 | 14,360 refused |

It was not kept. It breaks the promise about bursts, and leaves doubt: a client gives an attempt 4 s, and no later refusal can clear one that got no answer. A whole fix needs the request to say how long its client waits,
so that the home can hold a write for that long and refuse it just in time. [Credits from the receiver](../admission.md#credits-from-the-receiver-lost) made a surge slower.

**Test.** `StormScenarioTest` and `AdmissionTest.anOverloadThatBeginsWithAStallHasWritesWaitTwoSecondsAtMost` are expected to fail on these points.

# A gateway went on trying a write whose caller had hung up

**Found by** a model reading what the documents had come to allow.

**How it showed.** A caller gave up on a delete during an outage, and closed its connection. The gateway made the delete once the server was back, up to 10 s later. By then the caller may have put the item again through another gateway.

**Cause.** Nothing told the writer of the close. [That had been rejected](../paused-gateways.md#options-not-built), since a caller that closes only its sending side looks the same and still waits.

**Fix.** What tells the two apart is whether the caller waited first. A close after four looks at a quiet socket, 25 ms apart, abandons the connection's writes and drops, as a pause does.

| Option | Verdict |
|---|---|
| Any close abandons what has to be sent again | `nc -N` would be refused by every change of leader or split. |
| Compare the times at which the request and the close were read | A cold or busy gateway reads them far apart though they came together. |
| Send an interim reply, and see whether a reset comes | Redis has no such reply. |

At first a waiting caller's put was refused along with an abandoned one that it had been folded into. A model that tried to break the fix showed that in 30 tries of 30. Such a put now gets an attempt of its own.

A model testing the doors then found closes that the rule missed, each of which undid a later write:

| Caller | Why it was missed | Now |
|---|---|---|
| `GEOADD CH`, or a write behind a read | The looks began with the write, and the wait was spent in the read. | They run while any call does. |
| A read behind a write | One waiting command stopped the reading of the socket, and with it the count. | A connection reads on until 4 KiB wait undecoded. With 64 KiB, 700 long pipelines filled a small gateway. |
| TLS, closed without a FIN | Only the socket's end counted. | So does `close_notify`. |
| `QUIT` just before the close | Any byte started the count anew. | See below. |

That left a caller who waited for one write, sent another command, and closed at once, as one with a shared connection does. Nothing that it sends tells it from a steady pipe into `nc -N`.

We first sent such a caller the start of its reply early, `100 Continue` or Redis's `:`, and abandoned its writes if a reset came back. A model testing the clients showed that ioredis, asyncio over TLS and any relay read that byte and send no reset: each had a later put deleted, 4 times of 4.
And a pipe whose write then failed lost its error, since no bytes begin both a number and an error.

So the probe is gone. Four looks without a reply count as a wait too, whatever the caller sends meanwhile.

With the probe we also took out the rule that a reset ends a busy connection's writes. A model that tried to break the fix had a backlog worked off over a later put, 6 times of 6, since commands and replies had kept coming until the reset. That rule is back.

**What that left**, until [the write fence](../write-fence.md) replaced these rules. A caller with such a backlog that closes its sending side and reads on is served until it resets. Judging by the age of the oldest command would end that, but would refuse every pipe that a healthy cluster has let fall 0.1 s behind.

**Cost.** A slow pipe into `nc -N` that ends just while the cluster has kept it waiting for 0.1 s gets errors for the writes that no server has yet. We had once undone the same rule for that, but a refusal is better than a lost write.
A timer of 25 ms for each connection with a call in progress. An attempt that a server has already cannot be called back.

**Test.** `HungUpCallersTest`; `WriteFenceScenarioTest`; and `BusyItemScenarioTest.aPutOutlivesTheAbandonedOneThatItWasFoldedInto`.

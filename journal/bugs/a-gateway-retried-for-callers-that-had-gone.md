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
| `QUIT` just before the close | Any byte started the count anew. | So few bytes do not undo a wait. Counting looks without a reply was tried first, and refused the writes of a steady `producer \| nc -N`. |

That left a caller who waited for one write, sent another command, and closed at once, as one with a shared connection does. Nothing that it sends tells it from a steady pipe into `nc -N`. But a socket that nobody reads answers any byte with a reset.
So the gateway sends the start of the write's reply early: `100 Continue`, or the `:` with which Redis answers every write that succeeds. It abandons the writes if the socket is then reset, and begins no further request for 0.1 s. A keep-alive probe would not do, since it has no data.

This misses a caller whose reset never comes, or comes over 0.1 s late, and a gateway without epoll sees the reset only at its next reply.

**Cost.** If such a Redis write then fails, a caller who still reads gets the error without its line end, and no later reply. At first it got only a reset, as a model reading the fix pointed out. No bytes begin both a number and an error, and urgent data would corrupt the stream behind a firewall that clears its flag. A timer of 25 ms for each connection with a call in progress. An attempt that a server has already cannot be called back.

**Test.** `HungUpCallersTest`, whose `norIsWhatACallerGaveUpBehindAProxy` is expected to fail: on the wire that caller is a pipe which still waits. Also `BusyItemScenarioTest.aPutOutlivesTheAbandonedOneThatItWasFoldedInto`.

# A read token stopped every server

**Found by** a model testing the guards against bad input.

**How it showed.** A client with the read token sent one server three pings, each to be passed on to a server, with `Message.version` set to 2. All three servers
logged that the cluster was at a later version, and exited with the code that is never restarted.

**Cause.** `Relay` passed on the client's whole `Message`, on a link that has the node's certificate. The far server took the version for a peer's word. In a build that
knows that version, it would have switched the cluster to it for good. The clocks of all relayed clients were also mixed into that link's `RemoteClock`.

**Fix.** The relay makes a new message of the request's body and its own cluster version. It also refuses a request that its own fields could take past a frame's limit,
which closed the link that other clients' calls share. Control requests and drops, the other things that servers pass on, were rebuilt from their bodies already.

A server of 0.3.0 still passes the version on, so a server takes up none from a ping, a locate or a write. It cannot tell a drop that was passed on from a peer's own, so until the last server
of 0.3.0 is gone, a write token can still do the harm.

**Cost.** A relayed locate brings no caller's clock, so the home renews its lease before it answers.

**Test.** `RelayTest`.

# A full server that had stalled stopped all keyed writes

**Found by** a model that read the rule by which [the fullest replica decides](keys-ended-a-smaller-server.md), before its release. It was shown in the simulator.

**How it showed.** A small server was full of request keys. Then its disk's reads hung, or it heard no peer, or it had no room for a copy that it needed. The two sound servers went on refusing keyed writes for its sake.

**Cause.** A server's keys expire only as it applies its homes' entries. Leaders passed over one that was silent, whose disk was full, or that held entries back. But with keyed writes refused, too few entries came for it to hold any back. One that was heard counted as in touch, whether or not it heard anything.

**Fix.** A server reports nothing while its disk is stuck, and is heeded only while it echoes new batches and is not stopping. Those rules are quick, and cover notes and pending changes too. For any other cause, a replica leaves its keys out of the report once their period has lasted 30 s.

The first test filled the server with one write at a time, and passed without the fix: the server's share had dropped just below the limit. A batch takes it well past.

**Cost.** Such a server may catch up with more keys than fit, and then leaves them on its disk.

**Test.** `StalledFullServerScenarioTest`

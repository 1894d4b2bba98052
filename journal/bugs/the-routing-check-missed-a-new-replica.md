# The simulator blamed a query for going to a replica that was new

**Found by** a model running 10,000 fresh seeds: 20270111152 on a7183b2d, which has no faults.

**How it showed.** "only the servers needed: n6 was asked". The state printed with the failure had n6 as a voter and a reader of that very ground.

**Cause.** The check was wrong. It learns who holds what every 250 ms, and from the hints in some kinds of reply. n6 had joined since the last look, and the client knew of it first.

**Fix.** Before it fails, the check looks at the servers again. A server that holds none of the area now, and has held none for 5 s, fails it as before.

**Test.** That seed passes with this change alone. The check's look sends no message, so no other seed changes.

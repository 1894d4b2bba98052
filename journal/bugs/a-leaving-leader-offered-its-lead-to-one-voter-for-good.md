# A leaving leader offered its lead to one voter for good

**Found by** the simulator's seed 20270111131 at 29783465: `recovery: stopped ... is out of service`.

**How it showed.** A revived range was being moved off its leader. It logged nothing for a minute, so `recover` gave up. Any range that is moved off its leader could stop its writes so.

**Cause.** The leader always chose its newest voter, which was waiting for its rows and declined. The next offer followed in the tick that ended the last, and a leader takes no write during an offer.

**Fix.** Voters that have declined come last, in turn. While all have just declined, a move makes no offer, for one election time-out.

**Not mended.** That voter waited for the whole minute. Its range was first in line to be loaded, while one to three other reads were always under way on its server. Why those never ended was not traced.

**Cost.** None. If every voter declines, a move waits up to an election time-out longer.

**Test.** `DeclinedLeadScenarioTest`.

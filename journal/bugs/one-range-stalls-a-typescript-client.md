# An outage of some ranges held up all calls of a TypeScript client

**Found by** a model testing the fixes of the clients, before their release.

**How it showed.** Two of six servers were down. Gets of sound ranges took 10 ms with the client of 0.7.0. With the new one and a timeout of 10 s, they took over 5 s once 64 other gets were failing. After a call of `changes` they took 20 s, whatever their `signal` said.

**Cause.** Two fixes had each made calls wait for one another. A call kept its place among the 64 through all its attempts. And every call waited until a feed had begun or failed, though a feed needs more ranges than a get.

**Fix.** A call that has taken a second loses its place when another is answered promptly. One does so each second in any case, so that another can be tried. A feed that has held a call up for 3 s fails, and a signal ends that wait.

| Option | Verdict |
|---|---|
| A place for each attempt | An attempt at a lost range takes 3 s, so 21 such calls a second would still fill them. |
| Every place ends after a second | Under load all calls are slow, and the bound would be gone when it is needed. |
| Let calls pass a feed that goes on trying | The feed would miss their changes without a word. |

**Cost.** A feed without a cursor can fail at its start because of one silent gateway. Each try of it in an outage holds calls up for 3 s. More than 64 failing calls a second still fill the places.

**Test.** TypeScript's "calls that wait for a range which is out do not hold up the others" and "a feed that cannot begin fails, so that later calls go on".

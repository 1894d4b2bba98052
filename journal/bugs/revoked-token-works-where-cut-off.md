# A revoked token worked for any time where the control range was out of reach

**Found by** the model that built the grants, which left it as a known limit.

**How it showed.** A server or gateway that could not reach the control range kept its copy of the grants, and went on serving.

**Cause.** Only the control range gave out the table.

**Fix.** Tables have a revision, and a process that the control range does not answer asks other servers for a newer one. Whoever reaches no server that has it has no quorum either, and stops serving after 42 s. If the servers that lack it are a quorum themselves, `revoke` fails and says so.

A copy that expires was the obvious way. It would refuse every application whenever the control range is down, which is promised to stop nothing.

**Test.** `RevocationScenarioTest`.

**Cost.** While the control range is silent and there are grants, every 2 s a server makes three small calls, and a gateway one to each server. It needs cluster version 4.

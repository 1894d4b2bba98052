# One broken link left drops half done

## Found by

A model testing the core.

## How it showed

With one link cut between two of three servers, 6 to 9 of 12 drops never ended. Searches found all of the layer's items, and gets only some. 0.3.0 finished them.

## Cause

A regression. A follower passes a drop's step on to its leader under the sender's name. [The guard against copied servers](copied-folders-condemn-their-originals.md) then saw that name at another address, and refused the step.
It sees only links that the receiver accepted, so it struck in about half of the cases. No test had a drop beside a broken link.

## Fix

A step that was passed on needs only to come from a listed server, which has checked the sender itself.

The test showed a twin that 0.3.0 has too. Writes get round when a home reaches none of the ground's servers, and drops did not. A step for a silent voter now goes through a server outside the range.

Our first form of that sent the step through one server, chosen at random. The test passed by luck, and failed when another change moved its timing: each wrong choice cost three timeouts. Now up to eight are pinged at once, and the first that gets an answer carries the step.

## Cost

A step for a server that is silent may wait for two timeouts, and costs up to eight pings, before the next voter is tried.

## Test

`BrokenLinkScenarioTest.aDropGoesRoundTheLinksToTheGroundsLeader` and `aDropGoesRoundTheLinksToAllOfTheGroundsServers`.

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

## Cost

A step for a server that is silent may wait for two timeouts before the next voter is tried.

## Test

`BrokenLinkScenarioTest.aDropGoesRoundTheLinksToTheGroundsLeader` and `aDropGoesRoundTheLinksToAllOfTheGroundsServers`.

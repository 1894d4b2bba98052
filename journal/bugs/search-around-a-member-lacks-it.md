# A Redis search around a moving member lacked that member

## Found by

A model testing the clients.

## How it showed

One connection moved a member by 1 km, and another ran `GEOSEARCH ... FROMMEMBER` with a radius of 100 m. 78 of 606 replies lacked the member. Redis always has it, at distance 0, and callers drop the first of an `ASC` reply as themselves.

## Cause

The gateway read the centre and then searched, and never compared the two. For the same reason, a search that met the first `GEOADD` of a key found no member and then a key, and failed with "could not decode requested zset member".

## Fix

The member is in the reply where it was read, in place of whatever the search finds of it. If it was missing and the key then has members, the search is around the one found if that is the member. Otherwise the member is read again before the error is given.
None of 2,868 replies lacked it afterwards.

## Cost

One more read before that error.

## Test

`RedisCentreScenarioTest`.

# A key that was repeated through the doubt after a recovery was applied again

## Found by

A model reading the code of request keys.

## How it showed

A recovery lost the receipt of a booking. Its caller repeated it until it had an outcome, as the manual says. It got `outcome_unknown` for one retention, and then booked a second slot.

## Cause

The doubt was the home's, and ended with the retention. Elsewhere a caller has its outcome long before that, but here it cannot.

## Fix

A key that is left in doubt gets a receipt which says so, at most once in each period. So the doubt lasts for as long as the key is repeated.

Logging it as a write that is ruled out would have made the receipt durable before the answer. But the client's own retry would then have been told of a conflict. So the receipts go into the home's next entry. A leader that dies first loses them, and one without room for keys makes none. The next repeat makes up for that.

Doubting the whole home until no such key comes would never end, since new keys keep coming.

## Cost

A key that is new in that time is in doubt for good too, where it used to be applied after eleven minutes. The home cannot tell the two apart. Such keys take the room of any others. It holds from cluster version 6 on.

## Test

`RequestKeyScenarioTest#norIsOneThatIsRepeatedUntilTheHomesDoubtIsOver`.

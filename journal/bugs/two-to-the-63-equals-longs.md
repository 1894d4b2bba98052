# A stored 2^63 equalled the last 512 longs

**Found by** a model testing exact searches.

**How it showed.** `e <= 9223372036854775806` found an item whose field was 2^63.

**Cause.** A stored double [stands for every number that rounds to it](rounded-numbers-stop-matching.md), for the sake of 0.4.0's rows. 2^63 is the one such double that later releases still store.

**Fix.** 2^63 is above every long. A new tag would tell the two kinds of row apart, but released clients could not read it.

**Cost.** A `Long.MAX_VALUE` that 0.4.0 stored no longer equals that number. A get has always shown it as 2^63.

**Test.** `FieldsTest.twoToThe63IsAboveEveryLong`. Two older tests there had asserted the equality, and now have the exact order for it.

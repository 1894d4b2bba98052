# A cursor of fences did not pass between HTTP and Java

**What happened.** The independent recorder resumed a call for fences in Java with a cursor that a gateway had given, and it was refused as invalid. The same held the other way round. No event was lost.

**Cause.** A cursor carries a fingerprint of its fences and their ids. The gateway gave each id to the client as JSON, quotes included, so that it could answer a numeric id as a number. So `dock` had two fingerprints, and the quotes counted towards the limit on an id's length.

**Fix.** The gateway passes the id itself, and remembers which ids were numbers. Leaving ids out of the fingerprint would have been shorter, but a caller who renamed a fence could then see an item enter under one name and leave under another.

**Cost.** The ids `7` and `"7"` are now the same, and one call cannot have both.

**Test.** `WatchesOverHttpTest.aCursorOfFencesGoesOnInJava`.

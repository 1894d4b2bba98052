# The repeat of a keyed write got another error than its first request

**Found by** a model testing the write path.

**How it showed.** A patch of a missing item with too many fields got 413, and its repeat 409 or 404. A put at `-0.0` after `0`, or at -180 after 180, was "another request". The replay of a failed `inside` said that the item did not exist.

**Cause.** A receipt counted as "too many fields" only if the item existed. The request's hash takes the coordinates' bits. A replay guessed its message from whether the item existed.

**Fix.** The flag alone decides, and a replayed conflict says only that the first request failed its condition. Normalizing the coordinates before hashing would have changed stored receipts' meaning in a roll. So the hash stays, and on a mismatch the other spellings are tried.

**Cost.** Up to four more hashes for a request that is refused anyway. A replay still has no `zones`.

**Test.** `RequestKeyScenarioTest.tooManyFieldsAreReplayedForAMissingItemToo` and `aPositionIsTheSameHoweverItIsSpelled`.

# A height, and columns past the thirtieth, were left out without a note

**Found by** a model that imported public files.

**How it showed.** A week of earthquakes lost its depths, which are each point's third coordinate. A note named 30 of 256 unused columns, as if they were all.

**Cause.** The readers of a position's cell ignored its rest, and lists of names were cut without a mark. Notes also ended after 20 shapes of JSON object, however few names those had.

**Fix.** A note says what else a position's cell holds. A cut list counts the rest, each column is named once, and the last note of a kind says that it is the last.

**Cost.** None.

**Test.** `KeptOrNamedTest`.

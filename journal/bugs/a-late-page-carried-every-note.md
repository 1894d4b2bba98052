# A slowly read stream failed as too large beside a stadium

**Found by** a model testing heavy load.

**How it showed.** A reader spent 18 s on its first page, while 2,000 items moved 19,000 times a second. The next reply would have been over 16 MiB.

**Cause.** A reply had every note since the search began, some 170 for each item, though the client follows only a name's newest.

**Fix.** The server sends only that one.

**Cost.** A map of the names in a reply. Over 16 MiB of notes of different items still fail a search.

**Test.** `MessageSizeScenarioTest.aLatePageHasOneNoteForEachItemThatHasMoved`.

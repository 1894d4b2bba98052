# A search of a spiky area among moving items never ended, and made others' writes fail

**Found by** a model testing searches.

**How it showed.** 60,000 items moved 3,000 times a second. One count in a star of 1,000 vertices failed after 25 s, and 37 to 73% of another client's writes failed meanwhile.

**Cause.** Each page asked the area about every note since the search began, as its first test, and under the range's lock. A costly area also makes pages small, so each page took longer than the last.

**Fix.** `NoteSelection` first tests where the move began and ended, which leaves each note to about one page. The same count now takes 9 s on a busy machine, with no write failed and the slowest at 0.1 s. The notes that are left still do not count as [work of the page](work-that-no-meter-counts.md).

**Cost.** None was seen.

**Test.** `GroundStateTest.aPageAsksTheAreaOfNoNoteThatBeganElsewhereOrEndedInItsOwnGround`.

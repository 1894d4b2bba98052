# A large number that 0.4.0 stored no longer equalled the text that wrote it

**Found by** a model testing upgrades.

**How it showed.** On 0.4.0 a program stored `batch: 1700000000123456800`. After the upgrade `where=batch=1700000000123456800` found nothing, and `DELETE ?where=batch!=1700000000123456800` deleted that item.

**Cause.** 0.4.0 stored the nearest double, …768. From 0.5.0 on the condition is the exact …800, and the two were compared exactly. The exactness was spurious: the stored number had lost its last digits already.

**Fix.** A field that holds a double is compared as a double, as the release that wrote it did. Later releases store such numbers under another tag, and those stay exact.

| Option | Verdict |
|---|---|
| Read the old double as its shortest spelling, …800 | Right for JavaScript, which prints that. A Java or Python program that wrote …789 would still miss its item. |
| Refuse a large condition where an old row ties with it | One old row would fail whole searches. |
| Compare as doubles | Chosen. |

I first expected to need a flag in the log, since the ground logs a write's condition. But that step changes no row and only gives a reply, so replicas of two releases cannot come to differ by it. The index needed nothing either: it already reads the rows that tie.

**Cost.** Numbers that round to one double all match such an old row, as they did on 0.4.0, until it is written again. A stored 2^63 equals the last 512 longs, also if a later release wrote it; it is what 0.4.0 made of `Long.MAX_VALUE`.

**Test.** `FieldsTest.aNumberThatWasRoundedAsItWasStoredStillEqualsTheTextThatWroteIt`. `longsAndDoublesCompareExactly` had asserted the bug, and lost its old doubles to that test.

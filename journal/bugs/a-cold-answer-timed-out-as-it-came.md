# A cold answer timed out as it came

## Found by

The simulator, with seed 9106360. Its message was that of [an old cursor that never expired](an-old-cursor-never-expired.md), so the two were at first taken for one bug.

## How it showed

A watch's first search failed as `unavailable`: "most of its replicas answer, but none has served this call". The client's timeout was 271 ms. One server had been answering all along, in parts that took 103, 57, 81 and 17 ms. The last came 1 ms too late.

## Cause

A server cuts an answer short when the page is full, or when the rest has to come from the disk. A full page started the timeout anew. A part of cold ground did so only from the fifth on, so the first five shared one timeout. The manual promised such an answer the timeout for each part.

## Fix

Once a server has cut an answer short for its disk, each part counts as a page. A search of warm ground still has one timeout for its first parts, and so has a count by tiles.

## Test

`ColdGroundScenarioTest.anAnswerThatTheDiskCutsIntoPartsHasTheTimeoutForEach`.

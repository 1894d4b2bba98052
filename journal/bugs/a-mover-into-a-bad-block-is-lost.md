# An item that moved into a bad block was lost, beside a copy of it

## Found by

Three models trying to break the fixes of `recover`.

## How it showed

One server fell behind, and items then moved. The best copy had a flipped bit at their new place. `recover` listed 24 items as lost, though the lagging copy had them at their old place.
After the first fix, all 24 were still lost if the command was interrupted. With a second flipped bit in a home, 9 to 11 were, and once their notes had expired they were on no list.

## Cause

Loans cover only the block's keys, and the new ranges replace the lagging copy before the comparison. The first fix kept the items that the best copy lacks, the spares, in the command's memory until then.
It used one only if its home had it in a bad block, and a damaged home starts empty.

## Fix

Spares are now judged before any range is founded, in batches of a quarter of a pass (`Tracing`). Each home is asked: one that serves, a sound copy, or what can be read of a damaged one. So is the best ground, for items and notes.
A spare is lent if the newest trace of it leads into a bad block, or is a patch that starts in one. It is then in the first state of its new range, and nothing depends on the command any more.

- Spares are picked by version. By name, an older row that showed through the block hid the lagging copy's newer one.
- A departure in the best copy's log would take the lent row away again, so it is left out.
- The bad blocks are saved with the lists of harmed items, since a second run may find the damaged range founded and the other not. Ground is founded before homes, so that such a run still has the damaged home to ask.

| Tried | Result |
|---|---|
| Use a spare for any item that looks harmed | 660 dropped items came back, of which only the note of a move was left. |
| Take spares from folders of before an earlier recovery | Deleted values came back. |
| Count spares by their encoded size | 450,000 tiny ones ran a small heap out of memory. |
| Lend every spare that no home denies, and list it as set back | One of 5,000 deleted items came back on real processes, as its home key shared a mark with a lost row. In the simulator, deleted items came back whose put was the end of a lagging home's log. |

## What is still open

The item's own home row may be in a bad block too, or only on a lagging copy. Once the note of its move has expired, the disks then show the same for it as for an item that was deleted: an old row on the lagging copy, and nothing
on the best. Either answer is wrong for one of the two. Deletes are by far the more common, so the item stays away, and is listed as having no copy left. Deleted items in that state are listed as well.

## Cost

Only in a recovery that meets a bad block in the ground beside a lagging copy. Each batch reads every home and every lost range once, and the ground that serves too if a home's row is unreadable. The homes are founded after the ground in every recovery.

## Test

`SoundCopyScenarioTest.anItemThatMovedIntoTheBlockGoesBackToWhereTheSoundCopyHasIt`, the `itDoesSo` tests after it, and `theSoundCopysRowIsTakenOverAnOlderOne`. The first used to pass without spares, since the search of remnants came before the snapshot.
What is open is an expected failure in `itDoesSoIfItsHomeRowLagsOrIsInABadBlockToo`.

## Review

A reviewing model noted that a block with one flipped bit still has the row's bytes. Mending that bit by the block's checksum was not tried: it would help with that one kind of damage, and with no lost sector.

For a block whose bytes are gone, no rule on the rows can be right. `theDisksThenHaveTheSameRowsWhicheverOfTheTwoWasDeleted` runs two histories. In one the first item moves and the second is deleted, and in the other the reverse.
The rows that can be read on both disks are then equal, byte for byte. The ranges' counts of items may say how many rows a block held, but not in general whose.

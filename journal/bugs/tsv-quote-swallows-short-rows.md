# A stray TSV quote swallowed rows of another width

## Found by

A second model testing the clients.

## How it showed

In a file whose rows left out an empty last cell, or ended in a tab, 890 of 1,000 rows between two stray quotes became one item's value, with exit
code 0.

## Cause

A quote was given up only if it enclosed a row of exactly the header's width, though the import takes other widths.

## Fix

The finder proposed to accept any width in that test. That would break sound files: the rest of a row after a quoted cell of two lines can look like a
short row with a position, and so can a row whose quoted value has a tab. So the looser test is used only for lines that lie wholly inside the quotes,
and where a quote with a tab in it joins two lines that both have a position.

## Cost

None.

## Test

`ExactImportTest.aStrayTsvQuoteSwallowsNoRowOfAnyWidth`, which failed before. `RoundTripTest` guards the other side.

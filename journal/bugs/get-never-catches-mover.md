# `get` never caught an item that was patched faster than a round trip

## Found by

A model testing searches.

## How it showed

One item was patched 20 times a second. Every `get` from 200 ms away ran for its 10 s, and most blamed a lost majority. Exports failed in the same
way.

## Cause

A get asks the home for the key, and fetches that key a round trip later. It ignored the note there, and started again. The home can answer from a put
in flight, but a patch does not have the whole item.

## Fix

As for [searches](search-chases-without-end.md). A get may take the row that has left at once, since its home named that version after the get began.
So it takes two round trips. If the time does run out just after a miss, the error says that the item kept moving.

## Cost

Shared with the fix for searches.

## Test

`FastMoverScenarioTest.aGetTakesTwoRoundTrips` and `anExportHasThemAll`, which failed before.

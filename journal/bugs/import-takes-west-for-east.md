# Most spellings of a westward heading were imported as east

## Found by

A model testing the connectors.

## How it showed

Under `Longitude (decimal degrees W)`, New York's 74.0 was saved as 74° east, with exit 0. Only a few spellings [stopped the import](import-drops-cells.md).

## Cause

The pattern had to match all that is in the brackets, while the column was recognised whatever they held.

## Fix

West or south counts as a word anywhere in the brackets, unless they also name the other side, a sign, or minutes: `(W negative)` and `(D M S)` were still read, until a later fix refused the second.

A model trying to break that found both errors in it: `(+W/-E)` passed, and `(- for south)` and `(South Africa)` were refused. `Heading` now reads the brackets clause by clause, and asks which side has which sign.
A second tester broke that too: `(West Positive)` passed for the name of a place, and the minus in `(degrees east -180 to 180)` was taken for east's sign. A sign before a digit no longer counts. `(W+ E-)` still passed.

Each mend had added a way to cut the brackets into clauses, and each missed the next spelling. Where both sides and both signs are named, no cutting is needed: people
give them in the same order, so the last side has the last sign. That also reads `(W/E +/-)` and `(positive west negative east)`, and no longer refuses `(N/S +/-)`.
A third tester broke that with a remark at the end, as in `(east negative, west positive, e.g. 71.06)`, whose `e` passed for the last side. So the first pair must agree with the last. If not, the clauses decide, and if they cannot, the heading is refused.
A fourth found that the words themselves were misread: `westward` and `degW` were no side, while the dash in `(decimal degrees - W)` was a sign, and `e.g.` and `N/A` were sides. Such remarks are now taken out first. Radians count beside a remark too.
That [opened another hole](import-dash-hides-sign.md), and this way of reading was replaced.

## Cost

An unforeseen heading with such a word is refused, with advice.

## Test

`ExactImportTest.aHeaderThatCountsWestOrSouthIsRefused`, and `aHeaderThatOnlyMentionsWestOrSouthIsNot` for the other side.

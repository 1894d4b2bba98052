# A dash in a heading hid its sign

## Found by

A model trying to break the [fourth mend of westward headings](import-takes-west-for-east.md). Its fixer, also a model, found the twins.

## How it showed

Under `Longitude (east - negative)`, Boston's 71.06 was saved as east, with exit 0. `(rad) (converted from degrees)` passed as degrees.
The twins: `lat_lon (rad)` was not checked at all, `X (m)` passed as degrees, and `X (latitude)` was the longitude.

## Cause

That mend took a dash between words for a comma, which parted the side from its sign. The deeper cause was that `Heading` looked for ways to say "backwards", and passed all else. So each unforeseen spelling was a wrong position.

## Fix

The burden is turned round. Each word of the remark becomes a symbol: a side, a sign, nothing, or unknown. If there is any side or sign, the symbols must match a short grammar of the ways to say that north and east are positive, and an unknown word matches nothing.
A dash between two words counts as a minus only where the other side is said to be positive. Any word for another unit stops the import, whatever stands beside it.

What makes a remark suspect is still a list of words, so a side or unit in most other languages passes. Refusing every unknown word would also refuse `Latitude (generated)`.

## Cost

Some sound headings are refused, with advice: `(degrees east, from the survey)`, or a place with a side in its name, but for a few such as South Africa. `(D M S)` used to pass, and a test said so. It is now refused, since 42.2136 under it may mean 42°21'36".

## Test

In `ExactImportTest`, from `aHeaderThatCountsWestOrSouthIsRefused` to `aHeadingThatNamesTheOtherCoordinateIsRefused`. 27 of their new cases failed before.

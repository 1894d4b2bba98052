# A bad first row was taken for a header

## Found by

A model reading the documents against the importer.

## How it showed

With columns given by number, a first row `k1,Gate,n/a,n/a` was left out as the header, and the import exited 0.

## Cause

Any first row without a number in the id, latitude or longitude was a header. The earlier test had a numeric id in that case, which hid it.

## Fix

A header has two different names for its two coordinates, each with a letter before any digit. That rules out one placeholder used twice, `-`, `?`,
and degrees with minutes. A list of placeholders was the first idea, but every language has its own. Two different words, such as `n/a` and `unknown`,
still cannot be told from names; the note then says which line was taken for the header.

A model testing the clients then got `A1,N52.5,E13.4` past that rule. A name may now neither start with a hemisphere and its degrees nor hold a decimal number.

## Cost

None.

## Test

`ExactImportTest.aFirstRowWithoutAPositionIsBadWhateverItsId`, which failed before.

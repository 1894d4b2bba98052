# A `NaN` inside an object was saved as the text "NaN"

## Found by

A model testing backups, imports and exports.

## How it showed

`"fields": {"battery": NaN}`, as Python writes a missing number, gave the item a text field.

## Cause

Nested values were copied by a generator that quotes what is not a JSON number. The same copy respelled `1e5` and lost the sign of `-0.0`.

## Fix

Numbers are copied as they are spelled, and `NaN` as `null`. `Infinity` in a field is a bad row. Looking for other changes of this kind found one
more: ids written as `'base64:` that are not UTF-8 were decoded with replacement, so two could become one. They are bad rows now.

## Cost

None.

## Test

`ExactImportTest.aMissingNumberIsNullAtAnyDepth` and `anEncodedIdThatIsNotTextIsABadRow`, which failed before.

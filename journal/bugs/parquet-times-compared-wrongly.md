# Times from Parquet compared wrongly, and durations lost their days

## Found by

A model testing other people's files.

## How it showed

`opens >= '2026-03-01T10:00:00'` missed the item of just that time. Durations of 12 and 36 hours from fastparquet both became `12:00 us`.

## Cause

Java's `toString` leaves out zero seconds, and `LocalTime` wraps at a day.

## Fix

| Form | Fault |
|---|---|
| All the digits of the column's unit | `= '…10:00:00'` misses `10:00:00.000000`, and `>= '…00:00:00Z'` misses every midnight |
| Seconds, and a fraction only where there is one | Right without a zone, but `00.250Z` sorts before `00Z` |
| `+00:00` for `Z` | It sorts, but filters that are written with `Z` miss their boundary |

So times without a zone take the second form. Those with one get the fewest digits that hold their whole column. A time of day does not wrap, a duration keeps its number in Parquet's own unit, and intervals and periods get texts.

## Cost

A column with a zone is read once more, until its finest digit is met. Two files may give it different digits.

## Test

`ParquetFilesTest.timesKeepTheirMeaningAndTheirOrder`.

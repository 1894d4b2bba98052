# Ids from Parquet's doubles were stored as 1.2345678E7

## Found by

A model testing other people's files.

## How it showed

Nobody could get such an item by its id, and the same rows from CSV doubled it.

## Cause

An id is its number's text. In JSON that is the file's own, but here it was Java's.

## Fix

A whole number is written with all its digits and nothing else. That also mends a field of 2^60, whose shortest digits were another whole number. Bytes that become hexadecimal get a note: guessing by whether they are UTF-8 would mix both readings in one column.

## Cost

Ids that 0.7.0 stored as `1.0` are now `1`.

## Test

`ParquetFilesTest.wholeNumbersKeepTheirDigits` and `anIdOfBytesIsNoted`.

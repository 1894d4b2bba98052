# A large row group of Parquet killed the import

## Found by

A model testing other people's files.

## How it showed

A file of one group of 150 MB ended the command with `OutOfMemoryError` in a heap of 128 MB. pyarrow puts a million rows in a group, whatever their size.

## Cause

The library reads all of a group's bytes at once.

## Fix

`ParquetPages` gives the library one page of each column at a time. The library's own filter by rows needs a page index, which many files lack, and its allocator cannot map the file since it copies into its buffers. If the pages themselves are too large, the import says so and names a heap.

## Cost

None: 500,000 rows took 4.7 to 5.2 s, against 4.6 to 4.9 s.

## Test

`ImportHeapTest` and `ParquetFilesTest.everyPageOfEveryGroupIsRead`.

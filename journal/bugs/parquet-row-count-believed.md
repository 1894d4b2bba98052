# A damaged count in a Parquet footer lost rows without a word

## Found by

A model trying to break the changes to the readers of files. It changed single bytes of files from pyarrow.

## How it showed

Of 20 rows the import read 0, 4, 21 or 22, and reported no fault, though every page had a checksum.

## Cause

A footer has no checksum, and a row group's count alone said how many rows to read.

## Fix

The count must equal the number of values of each column that is in no list. That is checked before the first row.

## Cost

None.

## Test

`ParquetFilesTest.aDamagedCountOfRowsIsNotBelieved`.

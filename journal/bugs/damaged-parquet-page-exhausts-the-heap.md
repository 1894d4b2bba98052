# A damaged page of Parquet can exhaust an import's heap

## Found by

A model trying to break the changes to the readers of files. It changed up to four bytes of files from pyarrow.

## How it showed

The import was killed with `OutOfMemoryError` and exit code 137, where it should name the damage. That took 36 of 12,600 damaged copies of a file with neither packing nor checksums, and none of over 40,000 copies of files with both. 0.7.0 does the same.

## Cause

Parquet's library allocates what the header of a run of bits asks for, before it sees that the page is shorter.

## Fix

None yet. The error cannot be caught, since the launcher ends any process that runs out of memory. A check would have to decode each page's levels and dictionary ids a second time, beside the library. We have not tried that.

## Cost

None.

## Test

`ImportHeapTest.aDamagedPageWithoutAChecksumIsNamedAsTheCause`, which is expected to fail.

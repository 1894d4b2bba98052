# Parquet packed with LZ4 was refused, with advice to use LZ4

## Found by

A model testing other people's files.

## How it showed

Files from Spark and fastparquet stopped with exit code 2.

## Cause

Parquet has two codecs of that name, and we read only `LZ4_RAW`.

## Fix

The other is read with Hadoop's frames, or else as a bare block, as Arrow does. Brotli's refusal gives a command that converts the file.

## Cost

None.

## Test

`ParquetFilesTest.lz4IsReadWithAndWithoutTheFramesOfHadoop`.

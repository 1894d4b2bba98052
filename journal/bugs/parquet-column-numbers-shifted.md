# Columns after a Parquet file's geometry were numbered too low

## Found by

A model testing other people's files.

## How it showed

`--id-column 2` took the third column, so the stops of one town replaced each other.

## Cause

Numbers counted the members of the line of JSON, in which the geometry had moved to the end. Bytes, nulls and a struct named `properties` shifted them too.

## Fix

Numbers become names by the schema, before any row is read. A field of an export that an option also uses for the id, the layer or the value stays a field.

## Cost

None.

## Test

`ParquetFilesTest.numbersCountTheColumnsOfTheSchema` and `ExportAsColumnsTest.aFieldThatAlsoGivesTheIdStaysAField`.

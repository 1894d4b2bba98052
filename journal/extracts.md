# Extracts for analysts

## The problem

A daily extract had to take a whole layer, had no Parquet, and showed GDAL all fields as one column of JSON.

## Choosing the items

| Option | For | Against |
|---|---|---|
| A streamed search | It exists, and reads from memory | It fails after 25 s, so a slow disk or a large city ends it. It gives a shape as its point, and a second read may find that the shape has changed. |
| A whole export, filtered by the command | The export's promises, at any size | One city of 2 billion items reads them all. |
| **An export that walks only the ranges which meet the area** | Both | A range at the rim is read whole. |

The last took twenty lines. The export's argument does not mind which ground is walked: an unchanged item off that ground is not wanted, and the homes list every changed one. The servers already took a filter, and the client tests each item exactly.

## Columns

A table's header and Parquet's schema come before the first row, and depend on all rows. Reading the cluster twice would leave a field that appears in between without a column. So the items go to a temporary file of JSON Lines, which the importer's own reader gives back.
That needed no new format, and costs more than we guessed: the reader's checks of strangers' files take most of the time.

A field gets a column only if one type holds all its values exactly. The others stay in `fields`. A column of texts for a mixed field would have been easier to read, and would have made `1` and `"1"` the same.

## The library

DuckDB's JDBC driver is a whole database, and Hardwood 1.0 only reads. Apache's own library names Hadoop's classes, for which `parquet-floor` has small stand-ins. With its codecs it adds 18 MB to the release.
The stand-ins cannot unpack gzip: such a file ended the command with a `NoSuchMethodError`, which only a trial of every codec showed. The JDK now does that, and Brotli is refused by name.

Each row of Parquet is turned into a line of JSON for the importer, so that its columns, types and system of coordinates are judged by the same code as in every other file.

## Figures

Single runs on a machine with twice as much work as cores, so only the ratios mean much. There are 2 million items with UUIDs and two fields, on one server.

| | Seconds | MB |
|---|---|---|
| Export to JSON Lines | 4.9 | 450 |
| To Parquet | 15.2 | 167 |
| To CSV with fields as columns | 16.2 | 310 |
| 7,680 of them in a circle, to Parquet | 2.1 | |
| Checking the JSON Lines with `import --dry-run` | 9.1 | |
| Checking the Parquet | 15.0 | |

An import reads Parquet once more for its sample. DuckDB 1.5, GeoPandas and GDAL read the exported files with their types and system of coordinates.

If these must be faster, keep the items in their stored form in the temporary file, and decode row groups on several threads.

The temporary file has since got that form: see [an outline that stopped exports](bugs/bad-outline-stopped-exports.md).

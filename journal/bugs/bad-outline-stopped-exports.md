# Servers saved an outline that was no polygon, and it stopped exports

## Found by

A model testing grants.

## How it showed

One team stored a ring that crosses itself, through `Geometry.decode`. The operator's Parquet export of all layers then failed, naming no item.

## Cause

Servers checked only the bytes' layout, and first built the polygon after the write was logged. The export read its temporary file back through the importer, which refused that row.

## Fix

The home's leader tiles the outline before it logs the write, and refuses it as `invalid` if that fails, or if the stored cover misses a vertex. Applying an entry is unchanged, so old logs replay alike. A restore or a mirror is exempt, since a backup must load whole.
The tiling is kept for the pieces, in 8 MiB for each server. The check comes before the windows: inside the log's, a large shape would hold up plain writes.

We did not compare the cover with a new one, which would tie servers to their clients' way of computing it.

The temporary file now holds items as they are stored. An export writes a bad outline as it is, and an import reports its row.

## Cost

None that we could measure. On three shared cores, in two runs each:

| | 0.7.0 | Now |
|---|---|---|
| Importing 3,000 shapes of 100 vertices, first and second time | 3.2 to 4.1 s, and 3.0 s | 4.1 to 4.5 s, and 2.6 to 2.8 s |
| Exporting 500,000 items to Parquet | 6.8 to 8.7 s | 5.5 to 6.6 s |

## Test

`ShapeScenarioTest.anOutlineThatIsNoPolygonIsRefused`, `GeometryTest` and `ExportAsColumnsTest.anOutlineThatIsNoPolygonCostsOnlyItsOwnRow`.

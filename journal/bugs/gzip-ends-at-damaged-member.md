# A gzip file ended silently at a damaged member

## Found by

A model testing backups, imports and exports.

## How it showed

Of two joined gzip files, the second had its first sector zeroed. The import saved 1,000 of 2,000 rows, and exited 0. A `.geojson.gz` that was cut
short exited 1, and named neither file nor line.

## Cause

The JDK's `GZIPInputStream` takes any unreadable header after a member for the end. In the second case Jackson wrapped the `IOException`, so the
command did not know it for a fault of the file.

## Fix

Commons Compress reads the file, and fails on anything after a member that is no member. The JSON reader unwraps failures to read. The gateway still
uses the JDK's reader for request bodies: a body that ends early is not whole JSON, and is refused.

## Cost

Three more jars. A gzip file with padding at its end now stops the import with exit code 2.

## Test

`ExactImportTest.aDamagedGzipMemberIsNotTheEnd` and `aJsonDocumentThatIsCutShortFailsAsAFileDoes`, which failed before.

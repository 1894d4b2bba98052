# `export /dev/stdout >> file` replaced the file

## Found by

A second model testing the clients.

## How it showed

Two exports onto the end of one file left only the second. Into a pipe, the summary followed the items as a bad row.

## Cause

Only `-` stood for standard output. Any other name of a regular file was followed through its links, and replaced by a rename.

## Fix

The names of standard output mean `-`, and other names of open files are appended to. Comparing files rather than names was the first idea, but then
`export /dev/null >/dev/null` would count too.

A model reading the fix saw that a descriptor which the shell has not opened may be one of the JVM's own files, which 0.3.0 would have replaced. One that is not open for
writing is now refused.

## Cost

None.

## Test

`ExportTargetTest`, which failed before.

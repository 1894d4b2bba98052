# A stopped import said that rows were saved which were not

## Found by

A second model testing the clients.

## How it showed

With repeated ids and the cluster down: "stopped at line 992. The rows before it are saved". Nothing was.

## Cause

A failed row was forgotten, and counted as saved, once a later row had its id, even if that failed too.

## Fix

The rows of an id count as saved only when the last of them is, and until then the first of their lines is kept.

## Cost

None.

## Test

`LoaderTest.aRowThatOnlyAnUnsavedRowReplacesIsNotSaved`, which failed before.

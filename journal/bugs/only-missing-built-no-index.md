# `restore --only-missing --into` built no index

## Found by

A model following up a lead from reading.

## How it showed

The new layer had its items, and lookups in it failed.

## Cause

That path loads items and keeps no ledger, and the building was the ledger's last step.

## Fix

It builds the indexes under another name. A layer that keeps its name keeps its own indexes, since one may have been removed on purpose. Credentials that may only write get a note.

## Cost

None.

## Test

`ArchiveCommandsTest#underAnotherNameTheyGetTheirIndexesToo`.

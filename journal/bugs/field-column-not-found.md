# `--field-column` missed a padded header

## Found by

A model testing backups, imports and exports.

## How it showed

With the header `id, lat, lon, battery`, `--field-column battery` gave a note, exit code 0, and no field.

## Cause

It compared names exactly, with code of its own.

## Fix

It uses the lookup of the other flags.

## Cost

None.

## Test

`ExactImportTest.aFieldsColumnIsFoundAsOtherColumnsAre`, which failed before.

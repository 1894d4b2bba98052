# `--ttl 30d` meant 30 seconds

## Found by

A second model testing the clients.

## How it showed

`put --ttl 30d` exited 0, and the item was gone half a minute later. `30m` and `2w` were refused, so the `d` looked understood.

## Cause

The command line read numbers with `Double.valueOf`, which takes Java's suffixes `d` and `f`, and hexadecimal.

## Fix

Every decimal option and parameter goes through the gateway's strict reader, and anything else exits 2.

## Cost

None.

## Test

`UsersTextTest.aNumberWithALetterIsRefused`, which failed before.

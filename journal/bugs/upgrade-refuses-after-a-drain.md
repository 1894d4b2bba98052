# `upgrade` goes on asking for a drain that has been done

This is open.

## Found by

A model testing the operator's tools.

## How it showed

`upgrade` said to drain a dead server, and refused in the same words after the drain, until that server had been silent for `repair.after-ms`.

## Cause

By reading: it waits for a drained server until the roster writes that off. The wait may be right, since the server could return with the old release.

## Left to try

Nothing was attempted. The message could at least say for how long it must still wait.

## Test

None yet.

# `recover` waits five minutes for a server that has no room to start

This is open.

## Found by

A model trying to break [the fix for full disks](a-full-disk-blocks-a-restart.md).

## How it showed

With one server waiting for room at its start, `recover` printed nothing for 307 s, and then stopped, saying that the server no longer answered. It never named the full disk. It showed in 2 of 2 runs.

## Cause

By reading: since that fix such a server answers the roll call, but the reads of its survey wait behind its start on the store's thread.

## Left to try

Nothing was attempted. The first survey already says that the server awaits room, so `recover` could stop at once with that.

## Test

None yet.

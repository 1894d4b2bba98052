# A recovery stopped because a spare copy was erased while it was read

## Found by

Seed 1155 at 7fa003c3.

## How it showed

`recover` ended with "range … is no longer here". Nothing was lost.

## Cause

A recovery borrows rows from lagging copies, whose servers may erase them meanwhile. That is harmless, and has an error of its own, which the coordinator passes over. But the server looked for it only when the
request came. This copy went during the 33 ms of the read, which then failed with an ordinary error.

## Fix

The server looks when it replies, whatever the reply is. That also rules out a page read from a copy that was half erased. The seed passes at 7fa003c3 with this change alone. There is no scripted test of the race.

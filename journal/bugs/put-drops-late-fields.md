# An HTTP put lost the fields after the 33rd member

## Found by

A model testing the clients.

## How it showed

A record with 40 optional properties, 35 of them `null`, was acknowledged with 2 of its 5 fields.

## Cause

To bound its memory, `WriteFields` kept 33 members, reasoning that so many must be over the limit and would be refused. That holds for a patch. A put
leaves out its nulls before it counts.

## Fix

Nulls and values are cut separately, each at one over the limit. What is cut is then either a null of a put, or part of a write that is refused.
`where` is cut in the same way, but has nothing that is left out later.

## Cost

None.

## Test

`WriteFieldsTest`; both cases failed before.

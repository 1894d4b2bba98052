# A founder heard only one address of a name

## Found by

A model testing the operator's tools.

## How it showed

`--join` was one name for three servers, two of which had lost their disks. The founder happened to ask the other empty one, and founded a second cluster beside the only copy.

## Cause

It made one connection for each entry of `--join`, which goes to whichever address accepts first.

## Fix

`Network.resolve` gives all addresses of a name, and `Canvass` asks each. A name has answered once all its addresses of IPv4, or all of IPv6, have: to need both would stop any founder given `localhost`.

## Cost

A founder waits, and says for whom, if a name has an address at which no server listens.

## Test

`FoundingScenarioTest.aFounderHearsEveryAddressOfAName`.

# Without `--name`, a server refused its own folder at a new address

## Found by

A model testing the operator's tools.

## How it showed

All three servers exited, and advised an empty folder.

## Cause

The default name was the address, and a folder may not change its name.

## Fix

Without `--name` a server keeps the name that its folder has. With a wrong one, the message says to give the right one.

A model testing this fix found that an empty disk then asked for the name of a server that had moved away from its address. The roster now gives it the name of whoever was last at that address,
or else a new one.

## Cost

None.

## Test

`MembershipScenarioTest.serversThatAreGivenNoNameKeepTheirOwnAtNewAddresses`, and `aNewDiskThatIsGivenNoNameDoesNotTakeThatOfAServerWhichHasMovedAway`.

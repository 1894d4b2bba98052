# Zones of GBFS lost their side, their vehicles and their end

## Found by

A model testing other people's files.

## How it showed

A GBFS 2 service area, which bans riding outside a counterclockwise ring, banned it inside. A rule for mopeds held for all, and a zone that had ended stayed for good. A feed without zones was a bad row.

## Cause

The zones were read as plain GeoJSON. An empty list looked like no list, so the whole reply was taken for an item.

## Fix

- Published feeds disagree about the direction, so inverting would be as wrong as not. The import stops at such a ring if its zone restricts anything, until `--counterclockwise` answers. Version 2 is known by `ride_allowed`, since `version` may come after the zones.
- A zone whose rules all name vehicle types gets the field `some_vehicles`. Dropping its other fields would hide every ban of the many feeds that list all their types in each rule. The types themselves do not fit a field's 64 bytes.
- An `end` becomes a time to live. A zone that has ended is written with a millisecond, not skipped: ids are ranks, so an earlier file's zone would have stayed under that id.
- An empty list of zones, bikes, vehicles or stations is a list of no items. A zone that is too large keeps its rank.

## Cost

One option. A job that loads such a feed stops until it is given.

## Test

`GbfsZonesTest`.

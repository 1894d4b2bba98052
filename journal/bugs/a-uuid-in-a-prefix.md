# An id whose UUID began within its block's prefix could not be stored

**Found by** reading the packing of UUIDs. 0.4.0 did not have it.

**How it showed.** Two neighbours have the ids `fleet10` and `fleet100`, each followed by a UUID that starts with `0`. A put of `fleet1` with such a UUID then threw in the index.
That is in the applying of a committed entry, which every replica of the range does.

**Cause.** A block's prefix ends before the UUID of each id that it was packed for. A later id was only checked to start with the prefix and to end with a UUID, and the two could overlap.

**Fix.** The UUID must lie wholly after the prefix, or the block is packed anew. The random test's ids never had such an overlap.
`GroundIndexTest` now has the case, and a random test of ids that differ from one UUID in length and in one character.

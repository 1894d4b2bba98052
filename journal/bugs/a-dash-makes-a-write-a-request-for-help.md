# A write whose id began with `-h` did nothing, and exited 0

## Found by

A model testing the clients. An earlier one had suspected it.

## How it showed

`meander delete -hQ3k9` printed the help and exited 0. One random base64url id in 4,096 starts so. Its twin is worse: `put a 1 2 -lovely` saved an item without a value in the layer `ovely`.

## Cause

The parser read such a word as short options run together, and a request for help turns off its check for unknown ones.

## Fix

Short options no longer run together, so those words are refused like any other that starts with a dash. Refusing only unknown letters after `-h` would have left the twin.

## Cost

`-n5` must be written `-n 5`. The manual never showed that form.

## Test

`UsersTextTest.aWordThatStartsLikeAShortOptionIsNotTakenForIt`, which failed before.

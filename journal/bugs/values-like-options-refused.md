# `--order=-height` was refused

## Found by

A model using the system as a platform would.

## How it showed

Any value that began with `-h`, `-l`, `-n` or `-w` gave "Expected parameter".

## Cause

picocli refuses a value that begins like a short option, even after `=`.

## Fix

That test is off. Ours refuses only an option's whole name as a separate word, so `--order --json` still fails. Commands with optional values keep picocli's, which ends those.

## Cost

None.

## Test

`UsersTextTest.aValueMayStartLikeAnOption` and `anOptionIsNoValueOfTheOneBefore`.

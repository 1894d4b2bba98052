# `--field` dropped a telephone number's plus

## Found by

A model using the system as a platform would.

## How it showed

`+4917612345678` became a number, and `12E3` became 12000. An import keeps both as texts.

## Cause

The import had its own test on top of the shared one.

## Fix

Both use `TextValues`. The command notes a text that looks like a number, and still refuses a number that no field can hold, since its user can add quotes. Conditions are unchanged: an equality matches either reading.

## Cost

`--field n=1e3` is now a text, and `True` a boolean.

## Test

`FieldOptionTest`.

# `policy --protected ""` lifted the protection

## Found by

A model testing the clients and the command line.

## How it showed

A script passed a variable that was not set. The command exited with 0, and a drop then deleted the layer.

## Cause

Picocli reads an empty text as false.

## Fix

The option is an enum of true and false. We first registered a converter for `Boolean`, and landed it without running its test. Picocli turns the empty text into "false" before it asks any converter.

## Cost

None.

## Test

`GrantsTest`, beside the other calls of `policy`.

# `policy --protected ""` lifted the protection

## Found by

A model testing the clients and the command line.

## How it showed

A script passed a variable that was not set. The command exited with 0, and a drop then deleted the layer.

## Cause

Picocli reads an empty text as false.

## Fix

The command line has its own converter, which takes only true and false.

## Cost

None.

## Test

`GrantsTest`, beside the other calls of `policy`.

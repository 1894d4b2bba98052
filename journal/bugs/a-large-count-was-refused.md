# `GEOSEARCH` with a count of 600,000 was refused as over a million

## Found by

A model testing the clients and the command line.

## How it showed

The area had 1.1 million members, and the error advised to use `COUNT`.

## Cause

The gateway trims its matches once it has twice the count, but tested the limit of a reply first.

## Fix

It trims before it refuses.

## Cost

A count near a million sorts once for each further page.

## Test

`LargeCountTest`.

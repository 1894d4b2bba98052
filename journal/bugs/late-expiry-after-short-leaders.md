# Clocks that were set back could make items an hour late, not five minutes

## Found by

A model that was asked to refute [the argument about late expiry](clocks-that-leap-delete-early.md), in the simulator.

## How it showed

All servers were off for a second, and their clocks were set back by an hour. In a cluster four minutes old, an item with 20 s to live stayed for 3,539 s. Where the control range had changed its leader every four minutes, it stayed for 1,014 s.

## Cause

The control range logs the time every five minutes, so that a start cannot go back further. Each leader counted those from its own election, and a new cluster had logged no time at all.

## Fix

The time is logged whenever the logged one is five minutes old.

## Cost

One entry more in a new cluster.

## Test

`OverdueScenarioTest.aStartWithClocksThatAreBehindCostsAtMostFiveMinutes`.

# Redis commands that were wholly refused ended `outcome_unknown`

## Found by

A model testing the connectors.

## How it showed

Long after a majority was lost, `DEL` and any `GEOADD` or `ZREM` of two members said that they may be partly done.

## Cause

Every failure of a command with several parts was reworded, without a look at the parts.

## Fix

The gateway counts the parts that were started and not refused. With none, the failure keeps its code.

## Cost

None.

## Test

`RedisOrderScenarioTest.aCommandOfWhichEveryPartIsRefusedIsNotInDoubt`.

# A stale or damaged start-up cache ran the wrong code, or none

## Found by

A model checking what the project assumes of other software, and a model testing upgrades.

## How it showed

| Trigger | What happened |
|---|---|
| The jars are replaced in place, and a server starts before `prepare` | About 2,900 classes came from the old release's `server.aot`, and 68 from the new jars. The server ran the old code without a sign, or died of `NoSuchMethodError`. |
| One bit flips in the last 3 MB of `server.aot` | No server of the machine started, and `prepare` left the file alone. |
| A block of `classes.aot` is zeroed | Each short command ended with SIGSEGV. |
| The disk has 3 MB free, and there is no `classes.aot` yet | `status` and `get` printed their answers, and exited with 1. |

The first would have hit everyone who installed the next release's fixes.

## Cause

We had taken Java's word. The manual said that it ignores a cache that is stale or damaged, and one test had damaged a cache at a place where it does. But 25.0.3 checks no jar for a cache that is made as the servers' is
(JDK-8377932), it cannot go on once it has met damage among the archived objects, and commands had not asked it to check at all.

The last case had another cause. The user's own command was the recording run, so Java's failure to write the record became its exit code.

## Fix

Java is given no cache that the launcher has not checked. A cache has a *seal* beside it: checksums of its own content, of the project's jars, the flags and Java's `release` file, and the sizes and times of all jars and of Java's modules.
One function in the launcher computes it, and `AotCache` asks the launcher. A cache that fails is left out, and made again as if it were missing.

The seal is also taken before and after the making, or jars that were replaced meanwhile would get a cache of both. Nothing is synced any more: whatever a loss of power leaves does not match.

A first read now runs with no cache and no recording. It is then repeated out of sight, to record.

| Not built | Why |
|---|---|
| A fingerprint in the cache's name | It does nothing about damage, and leaves old caches of 70 MB behind. |
| Start again without the cache if Java fails | The launcher would have to outlive the server. And a stale cache does not fail. |
| Only sizes and times of the jars | A reproducible archive gives all jars one time, and a changed constant leaves the size. |
| The content of all jars | It is 76 MB. That is 24 ms with coreutils 9.1, whose `cksum` uses carry-less multiplication. We expect older ones to take longer than the cache saves, and did not time them. |
| Have the command hand its exit code to the launcher | Java would still print its error, and there is no room for a file. |

## Cost

Each short command and each server's start reads the cache once more. Servers no longer have Java check it. The first read takes one run longer.

0.7.0's launcher still gives Java any `server.aot`. So whoever goes back to that release in place must delete the file.

## Test

`PrepareTest` changes one bit of a jar and keeps its time, and flips one among the cache's objects. `CommandCacheTest` damages the commands' cache, and limits the size of files for the first read.

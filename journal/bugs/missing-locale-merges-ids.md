# Under a locale that is not installed, two ids became one

## Found by

A model testing the clients.

## How it showed

With `LANG=en_US.UTF-8` in a container that lacks that locale, `put 東京` and `put 大阪` both exited 0, and left one item whose id was six times U+FFFD.
`drop Zürich` exited 0 and dropped nothing.

## Cause

The launcher switched to `C.UTF-8` only if the locale was *named* `C` or `POSIX`. A JVM is also left in `C` when any one `LC_*` variable names a
missing locale, and then decodes each byte above 127 as U+FFFD. Bytes that are not UTF-8 fared the same under a good locale.

## Fix

The launcher asks `locale charmap`. Its answer alone is not enough: with a good `LANG` and a missing `LC_TIME` it says UTF-8, though the JVM is in
`C`. But it complains on standard error then, so a complaint counts too.

`Main` refuses any argument with U+FFFD. Telling a real U+FFFD from a replaced byte would take the raw arguments, which Java does not have, and Linux
alone keeps in `/proc`. We left that out.

## Cost

One more short process for each command. An id that really holds U+FFFD, such as one that this bug made, can be named over HTTP or by the Java client,
and no longer on the command line.

## Test

`UsersTextTest`, through the launcher. Its cases for missing locales and for bad bytes failed before the fix.

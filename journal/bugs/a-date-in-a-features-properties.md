# TypeScript refused a fence or a route with a `Date` among its properties

**Found by** a model that ran the same calls with the client of 0.7.0 and the new one, before its release.

**How it showed.** `fences` and `along` threw "made is a Date, which cannot be stored" for features that 0.7.0 took.

**Cause.** The check of what a write stores was applied to every body.

**Fix.** In the GeoJSON of a read only the numbers are checked. A gateway refuses a geometry that JSON has spoilt.

**Cost.** None.

**Test.** TypeScript's "a feature's properties may hold what a field may not".

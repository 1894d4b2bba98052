# A remnant counted as a copy of keys that it lacked

**Found by** a model reading the code while testing the operator's tools. It was not shown on real processes.

**How it showed.** A plan with only a remnant of some other keys of a lost range had no ground without a copy. So a run without `--plan` would have founded those keys empty.

**Cause.** A remnant has its whole range's descriptor, and reports the keys that it lacks as damaged. Any copy, however damaged, counted.

**Fix.** For the operator's consent, a remnant is a copy only of the keys that it can read (`Plan.withoutCopy`).

**Cost.** A bad block in a remnant that is the only copy needs `--plan` too.

**Test.** `PlanTest.aRemnantIsNoCopyOfTheKeysThatItLacks`.

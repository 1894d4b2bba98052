# While a range of entries or pieces takes no writes, puts end in doubt and gets fail (open)

**Found by** models testing outages and full disks. The items' own homes and ground were sound.

| How it shows | Cause |
|---|---|
| 15 s after a range of an index's entries had lost its majority, puts that changed the field ended as `outcome_unknown`, and were not refused. | A put does not read its item, so it is logged without a check of its entries. A home asks first only once one of its own steps has been stuck for a second. |
| After such a put, or a patch of a shape that reaches over ground that is out, gets of the item fail. So do the lookups of its value. Full disks do the same. | A get may take the former state only if the item's own ground has refused the step. That step waits for the entries and pieces, and is never sent. |

**The idea.** Check the range of the new value's entry before every put. Give the former state also while a change waits for another range, but ask the ground, since an earlier leader may have sent the step. Neither has been tried.

**Test.** The three tests of `StuckChangeScenarioTest` are expected to fail.

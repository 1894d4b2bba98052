# An item expires early after a pause and the loss of its home

**Open.** **Found by** a model testing expiry in the simulator.

**How it shows.** A home's machines are paused with their clocks, and take a write with a time to live before they learn of that. They then all lose their disks. After `recover` the item goes early by the length of the pause.

**Cause.** The row's deadline was counted from a cluster time that had stood still. Only the home knew by how much.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Count the whole time to live anew from the recovery | The row does not have it. Its version would have to give its age, and that clock may have been set right on waking. Every other item of the home would be late by its age. |
| List the items | Nothing tells this one from the others with a deadline. |
| Let a home that learns of a shortfall tell other ranges | It narrows the window to the time before that message, and takes a new replicated field. This is the one left to try. |

**Test.** `HomeTimeScenarioTest.aWriteAtAHomeThatHasStoodStillGetsItsWholeTimeIfAllItsDisksAreThenLost`, expected to fail.

# Frequent drops make other layers' moves time out (open)

**Found by** a model recording every kind of call, with 40 drops of empty layers a second and slow syncs.

**How it shows.** Of about 600 moving patches, 3 to 52 ended as `outcome_unknown`.

**Cause.** A drop raises each ground range's one floor, which refuses the arrivals of all layers. A move is then given a new version, and the next drop overtakes it again.

**No fix was tried.** It takes a floor for each dropped layer, which changes what ranges save and how they apply a step.

**Test.** `GroundLimitsTest.aDropDoesNotTurnAwayAnotherLayersMove`, which is expected to fail. It shows the cause, not the timeouts.

# The status told every grant which layer was being restored

**Found by** a model testing grants.

**How it showed.** While `restore --layer` ran, any grant's status had "The restore of the layer NAME is unfinished".

**Cause.** Servers and gateways each had a filter for a grant's status, and neither looked into the problems.

**Fix.** A problem that names a layer carries a second text without it, and both filters share `AccessGrants.hideOthers`. Leaving the name out for all would have been shorter, but an operator needs it to run the restore again.

**Cost.** A gateway or a control range's leader of 0.7.0 still gives the name.

**Test.** `GrantsTest.theStatusTellsNoGrantWhichLayerIsBeingRestored`.

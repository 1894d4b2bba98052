# Frequent drops made other layers' moves time out

**Found by** a model recording every kind of call, with 40 drops of empty layers a second and slow syncs.

**How it shows.** Of about 600 moving patches, 3 to 52 ended as `outcome_unknown`.

**Cause.** A drop raises each ground range's one floor, which refuses the arrivals of all layers. A move is then given a new version, and the next drop overtakes it again.

**Fix.** While a home has a change that floors have refused twice, it lets no drop ask or close. The drops that are past that end, the floors stop rising, and the change gets through. Nothing new is logged or sent.

**Not taken: a floor for each layer.** A recovery takes a copy's floor as proof that the copy has every version up to it, and that it has removed what it lacks. Splitting the floor would break one of the two.

**Cost.** A drop may wait for one such move, with its layer closed on other homes.

**Test.** `DropProgressScenarioTest.patchesMoveItemsAcrossRangesWhileOtherLayersAreDroppedAllTheTime`. It replaces a test that demanded no refusal at all, which no promise needs.

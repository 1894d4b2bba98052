# A dropped layer came back through a run with a bad index

**Found by** a model testing the operator's tools, from reading.

**How it showed.** In the simulator, the best copy had lost the run that culled a layer, and the sound copy was from before the drop. `recover` kept the dropped items, on no list.

**Cause.** The older runs' rows showed again, on the ground and at the homes. A home denied an item only by its rows.

**Fix.** A home also denies what its cuts cover. Those are in the manifest, which a bad run does not touch. Once a home has forgotten its cut, only a sound copy from after the drop can tell, as for any delete that no disk has a trace of.

**Cost.** None.

**Test.** `SoundCopyScenarioTest.aDroppedLayerThatShowsThroughTheBlockStaysDropped`.

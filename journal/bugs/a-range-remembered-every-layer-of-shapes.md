# A range remembered every layer that ever had a shape, until it could not be copied

**Found by** a model testing the limits of memory, with 130,000 layers whose shapes had expired.

**How it showed.** A new disk never got the range, whose meta had passed the 16 MiB of one message.

**Cause.** Only a drop took a name out of the set, which every checkpoint, copy and split repeated.

**Fix.** From cluster version 6, over 256 names become one flag for any layer (`ShapeLayers`). The set only says where to look, so that changes no result. Searches no longer copy the sets of their ranges.

The first form of this was wrong: a recovery and an export took an empty list for "no shapes", and would have left out those of such a range. They now ask `ShapeLayers.areNoneIn`.

**Cost.** In such a range, and in those that it is split or merged into, every search that returns values or fields looks for outlines in its answer.

**Test.** `ColdPiecesTest.tooManyLayersOfShapesStandForAnyOnceTheClusterIsUpgraded`, and `ShapeScenarioTest.shapesOfVeryManyLayersOutlastARecoveryThatIsInterruptedAmidTheirRebuild`.

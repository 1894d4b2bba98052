# A Kafka transform that removes the value was taken to lose it

**Found by** a model reading the trial of the worker's converter.

**How it showed.** With `StringConverter`, a task whose `ReplaceField` leaves out `value` failed if a predicate spared its heartbeats. Settings that name that converter were refused with any such transform.

**Cause.** Every transform of the value was taken to keep the bytes.

**Fix.** An `ExtractField` or `ReplaceField` that leaves `value` out is known by its settings. Other transforms that remove it still need the cast.

A model testing the connector then found the opposite mistake: `value:string` in any setting passed for a cast, even of a transform that was not listed, and every value was lost. So the listed transforms are now followed in order, each by its type.

**Test.** `SourceTaskTest.aTransformThatRemovesTheValueMaySpareHeartbeats`, `onlyATransformThatKeepsTheValueMustCastIt` and `aTransformedValueMustBeCastForTheStringConverter`.

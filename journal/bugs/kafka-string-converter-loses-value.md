# `StringConverter` sent an array's address for the value

**Found by** a model that read Connect's converters while it fixed the Kafka source.

**How it showed.** A record's text had `value=[B@` and a hash code.

**Cause.** That converter sends `Struct.toString`.

**Fix.** A change's struct prints its value in Base64.

A transform that builds a new struct undoes that, as a model that tested the fix showed. Such settings are refused unless they first cast the value to a text.

**Cost.** One more transform for those.

**Test.** `SourceTaskTest.aValueSurvivesTheStringConverter`.

**Still open** where only the worker names `StringConverter`, which a connector cannot see. `aTransformedValueSurvivesTheWorkersStringConverter` shows it.

**A failed attempt** took an unnamed converter for `StringConverter`. A model testing that saw that it refused working connectors of 0.5.0: any with a transform of the value and the worker's `JsonConverter`.
Their cursors would then have expired. It was undone, and `aTransformIsAllowedWhereOnlyTheWorkerNamesTheConverter` keeps it so.

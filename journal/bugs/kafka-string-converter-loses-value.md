# `StringConverter` sent an array's address for the value

**Found by** a model that read Connect's converters while it fixed the Kafka source.

**How it showed.** A record's text had `value=[B@` and a hash code.

**Cause.** That converter sends `Struct.toString`.

**Fix.** A change's struct prints its value in Base64.

A transform that builds a new struct undoes that, as a model that tested the fix showed. Such settings are refused unless they first cast the value to a text.

**Cost.** One more transform for those.

**Test.** `SourceTaskTest.aValueSurvivesTheStringConverter`.

**Second fix**, for where only the worker names `StringConverter`, which a connector cannot see. Connect does report each record's size. So a task with transforms first sends three heartbeats whose values are equal, and whose arrays' addresses differ in length. If the records differ by just as much, it fails before any change is sent (`ConverterTrial`).
No kind of bytes that Connect accepts prints its contents, and the metric that names the converter is only in recent workers.

That costs such a task two more heartbeats at its start, and a wait for Kafka to take them: about a second, or one transaction. The tests are `SourceTaskTest.noChangeIsSentThroughAWorkersConverterThatWouldLoseItsValue`, and `SourceConnectorTest` on a real worker.

**A failed attempt** took an unnamed converter for `StringConverter`. A model testing that saw that it refused working connectors of 0.5.0: any with a transform of the value and the worker's `JsonConverter`.
Their cursors would then have expired. It was undone, and `aTransformIsAllowedWhereOnlyTheWorkerNamesTheConverter` keeps it so.

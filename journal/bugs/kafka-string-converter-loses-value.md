# `StringConverter` sent an array's address for the value

**Found by** a model that read Connect's converters while it fixed the Kafka source.

**How it showed.** A record's text had `value=[B@` and a hash code.

**Cause.** That converter sends `Struct.toString`.

**Fix.** A change's struct prints its value in Base64.

A transform that builds a new struct undoes that, as a model that tested the fix showed. Such settings are refused unless they first cast the value to a text.

**Cost.** A connector cannot see the worker's converter, so it takes that for `StringConverter`. One with such a transform must cast, or name its converter in its own settings, and fails until it does.

**Test.** `SourceTaskTest.aValueSurvivesTheStringConverter` and `alsoWhereOnlyTheWorkerNamesTheConverter`.

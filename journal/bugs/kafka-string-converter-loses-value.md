# `StringConverter` sent an array's address for the value

**Found by** a model that read Connect's converters while it fixed the Kafka source.

**How it showed.** A record's text had `value=[B@` and a hash code.

**Cause.** That converter sends `Struct.toString`.

**Fix.** A change's struct prints its value in Base64.

**Cost.** None. A transform that builds a new struct undoes it, since that struct is Kafka's own.

**Test.** `SourceTaskTest.aValueSurvivesTheStringConverter`.

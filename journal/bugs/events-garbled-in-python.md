# Python's requests garbled a watch's names, and cut its events in two

**Found by** a model testing files and texts.

**How it showed.** `Köln` came as `KÃ¶ln`, and an event with `Å` as two lines that were no JSON.

**Cause.** The stream named no charset, since its standard allows only UTF-8. That client reads such a text as Latin-1. It also ends a line at U+0085, U+2028 and U+2029, which JSON leaves bare.

**Fix.** The type names its charset, and every JSON text escapes those three, since lines of JSON are also written by the commands.

**Cost.** A text that is not ASCII is read once more. ASCII takes the same path as before.

**Test.** `WatchesOverHttpTest.noEventHoldsACharacterThatEndsALine`; every test there checks the type.

# `battery>30` matched the text "unknown"

**Found by** the model that built [conditions of several types](../conditions.md), which took it for a consequence of the design. A model reading the journal called it a wrong answer.

**How it showed.** A search for `battery>30` gave bikes whose battery was `"unknown"` or `"4"`, and a write with that condition changed them.

**Cause.** An unquoted value was read as every type, for every operator, and as a text `30` comes before both.

**Fix.** With `<`, `<=`, `>` and `>=`, a value that reads as a number or a boolean is only that. Leading zeros still make a text too, as in `zip>01000`. Comparing texts of digits as numbers was the other option. It would need a new comparison on the servers and in the index, and would still surprise someone whose texts are version numbers.

A cursor's fingerprint was taken of the compiled conditions, so my first version refused the cursors that 0.5.0 had given for `battery>30`. A model that rolled a real cluster found that. A filter now keeps the form with all readings for its fingerprint.

**Cost.** A program that orders texts by an unquoted number must add quotes. Servers make one comparison where they made two.

**Test.** `FieldsTest.aNumberIsNeitherAboveNorBelowAText` and `storedCursorsStillKnowTheirConditions`. The judge of `meander check` has the new rule.

# Mapbox's decoder read a tile's large negative numbers as positive

**Found by** a model testing tiles.

**How it showed.** A field of -5000000000000000000 came as 5000000000000000000.

**Cause.** The bytes were a valid `sint64`, whose sign is its lowest bit. That decoder makes a double of it before it looks at that bit.

**Fix.** Negative whole numbers go as `int64`, which the format also has. They are still rounded there, as any large number is in JavaScript.

**Cost.** Up to two bytes for each such value.

**Test.** `TilesTest.aLargeNegativeNumberHasItsSignInTheHighBits`.

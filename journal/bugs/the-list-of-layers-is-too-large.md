# The list of layers failed once one home had 16 MiB of their names

**Found by** a model testing the guards against bad input.

**How it showed.** With 400,000 layers of 128 bytes, `GET /v1/layers` gave 413 and asked for a smaller area. An export of chosen layers asks the same question.

**Cause.** A home put all its layers in one reply.

**Fix.** They come in pages of 16,384, in order of name. If a home splits between two pages, each part goes on from the same name. The cursor travels in a field that older
servers ignore in this request, and the client skips what it has counted, so it needs no new version. An older client sends no cursor, and gets one reply as before.

**Cost.** A home passes over all its layers for each page. The pages are not of one instant, as the homes never were.

**Test.** `ManyLayersScenarioTest.theListOfLayersComesInPagesAndCountsEachOnceThoughAHomeSplitsMeanwhile`.

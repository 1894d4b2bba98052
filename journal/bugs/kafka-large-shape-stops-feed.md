# With the manual's settings, a large shape stopped the Kafka connector

**Found by** a model testing the clients and connectors.

**How it showed.** A value of 1 MiB with 25,000 vertices made a record of 2.4 MB, and the task failed.

**Cause.** The example's limits of 2 MiB were sized before records had outlines.

**Fix.** They are 4 MiB. The largest record has a value of 1.4 MB in Base64, and 32,000 vertices in triangles, each of which repeats one: about 2.3 MB.

**Cost.** None.

**Test.** `SourceConnectorTest` sends that item through a real broker.

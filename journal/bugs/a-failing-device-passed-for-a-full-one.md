# A failing device passed for a full one

**Found by** a model testing durability, by reading. It was not shown on real processes.

**What happened.** With under 1 MiB free, any I/O error counted as a want of space, so the write was tried again and the server did not halt. After a failed sync, a second one may succeed without the data.

**Cause.** Java gives the cause of an error only as text, so the free space decided whatever the text said.

**Fix.** "Input/output error" always halts the server. Other texts are still judged by the free space, so under a locale that translates them the case remains.

**Test.** `FullDiskTest.aFailingDeviceDoesNotPassForAFullOne`.

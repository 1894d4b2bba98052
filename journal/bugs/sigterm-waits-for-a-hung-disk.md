# A server whose disk hung exited with 143 after SIGTERM

**Found by** a model testing the operator's tools.

**How it showed.** With syncs hanging, the server handed over, waited 15 s and exited with 143 in place of 0.

**Cause.** The main thread chooses the exit status, and first closes the disk, which waits for the work in hand. It also waits for the disk as it starts, and as it sets a folder aside.

**Fix.** The thread that takes the signal waits for the handover, gives the disk 3 s, and then ends the process with 0 and a warning. Closing the disk saves nothing: every acknowledged write is synced,
and the rest is dropped as in a crash. A limit on the close alone would have left the other waits.

**Cost.** None. A thread that the kernel holds in an uninterruptible wait still keeps the process from vanishing until the device answers.

**Test.** `ServerCommandTest.aServerWhoseDiskHangsExitsWithZeroAfterSigterm`, which got 143 before.

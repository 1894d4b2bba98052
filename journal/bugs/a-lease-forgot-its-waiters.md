# A lease remembered only its last waiter, and a scan went on after its timeout

**Found by** a model reading the design. Neither was shown on real processes.

**How they would show.** Exports that reach one replica together wait half a second, or are told that the range is not there. On slow disks, scans that had timed out would fill the queue of reads.

**Cause.** `LeaseHolder` kept the earliest moment and the latest task. That suited searches, which share a task, but each scan and each read of the history brings its own.
A scan freed its slot after 3 s, but still read its whole page, up to 32 MiB.

**Fix.** A lease keeps each task with its moment. The read of a page that has been answered ends at its first row.

**Cost.** None.

**Test.** `LeaseTest.eachWaiterIsWokenByTheFirstLeaseThatIsNewEnoughForIt`, and `ScanPageTest`, which tests only the page.

# A Python or TypeScript caller that woke from a long pause repeated a write whose key was forgotten

**Found by** a model testing the clients and connectors.

**How it showed.** The caller was paused between two tries. It woke long after its timeout, sent the add once more, and took a second slot.

**Cause.** The deadline was tested before the sleep, and a late attempt still got 50 ms. In a batch, other writes' progress renewed the deadline of one in doubt.

**Fix.** The deadline is tested just before sending, by the monotonic and the wall clock. Python tests it after connecting, since a pause can fall there too. A batch makes no progress while one of its writes is in doubt.

**Cost.** A step of the wall clock by more than the timeout fails the calls that are between attempts.

**Test.** Each client's test of a caller that wakes after its timeout.

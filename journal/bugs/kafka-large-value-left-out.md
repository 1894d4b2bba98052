# A large value stopped the Kafka source, or was left out

**Found by** a model testing the Kafka source.

**How it showed.** A put of 800,000 bytes failed the task with `RecordTooLargeException`. With `errors.tolerance=all` the task ran on, and the topic lacked the put.

**Cause.** Kafka's default limits are 1 MiB, which a value alone may have. With that tolerance Connect skips what it cannot send, and saves the offset all the same.

**Fix.** The documented command raises both limits. With lower ones the task fails with the cause, and goes on from that record once they are raised. `errors.tolerance=all` is refused.

A connector cannot set its producer's limit, so it cannot make that the default. Cutting a value into several records, or leaving it out, would have changed what every consumer must do.
Failing only when a change is skipped does not work: Connect reports a skipped record just as it does a filtered one.

**Cost.** A connector with `errors.tolerance=all` fails until that is removed.

**Test.** `SourceConnectorTest` sends a value of 1 MiB. `SourceTaskTest.settingsThatWouldLeaveChangesOutAreRefused`.

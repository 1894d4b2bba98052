# With npm's `eventsource`, a quiet watch could not resume

**Found by** a model testing event streams.

**How it showed.** After an hour without an event, a gateway's restart ended the watch with 410.

**Cause.** A quiet watch sent an id without data. That client discards it, and no script on an `EventSource` is shown it.

**Fix.** It is an event `cursor`, whose data is `{}`.

**Cost.** A reader that fails at an unknown event must learn this one.

**Test.** `WatchesOverHttpTest.aQuietWatchGivesItsCursorInAnEventWithData`.

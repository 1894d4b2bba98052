# With npm's `eventsource`, a quiet watch could not resume

**Found by** a model testing event streams.

**How it showed.** After an hour without an event, a gateway's restart ended the watch with 410.

**Cause.** A quiet watch sent an id without data. That client discards it, and no script on an `EventSource` is shown it.

**Fix.** A caller that accepts `text/event-stream`, as every `EventSource` says, gets the id with the data `{}` and no name. My first fix sent everyone an event `cursor`. That broke `meander check`, whose reader follows the manual of 0.5.0 and took it for an item's event, and so would have broken users' readers too. A second `ready` would have been known to them, but is promised once in each call.

**Cost.** A reader that sends that header must pass over an event without a name.

**Test.** `WatchesOverHttpTest.aQuietWatchGivesAnEventSourceItsCursorWithData`.

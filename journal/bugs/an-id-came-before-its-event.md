# A client that was cut off inside an event resumed after it

**Found by** a model testing event streams.

**How it showed.** npm's `eventsource` 2.0.2 lost the event in which its connection was cut, in 8 cuts of 8.

**Cause.** The id was the first line of an event. Against the standard, that client keeps an id as soon as it has read it.

**Fix.** The id is the last line.

**Cost.** A reader that goes by the order of lines, and not by their names, must change.

**Test.** Every test of `WatchesOverHttpTest` checks the order.

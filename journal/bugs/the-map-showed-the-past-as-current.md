# The live map showed deleted items as current

**Found by** a model using the map in Chromium.

**How it showed.** In eight ways.

| What was seen | Cause | Fix |
|---|---|---|
| After a pan, items that had been deleted, moved or dropped came back, in an outage for all of it | A watch only hid the tiles, which kept their first picture | Tiles leave the map while a watch runs, and are fetched anew |
| Items looked current while the ground was grey | The style left out their pane | They turn grey too, and also whenever a call for them has failed |
| "live" stayed while the gateway was paused | The calls had no timeout | 13 s without an event is a failure |
| A search's results or error stayed unmarked | They had no time | They have |
| Without the control range, the legend said "missing a replica", and a dead server was up | The last report stayed | The page shows what the answering server knows, and says that any range may be out |
| A label came percent-encoded | It was not decoded | It is |
| The ids `.` and `..` were "not read" | A browser takes them out of a path | Values come by `/v1/reads` |

**Cause.** The page kept whatever it had last drawn, and only the ground had a notion of being old.

**Fix.** As in the table. Ground cannot be marked as failing while the control range is down, since no one else knows which servers run. The manual had promised that, and now says what is shown.

**Cost.** A pan over a watched layer fetches its tiles again.

**Test.** `LiveMapTest.whatIsNoLongerLiveIsNotShownAsCurrent`, `oddNamesAndTheTimeOfASearchAreShown` and `showsLostServersAndAStatusThatDoesNotCome`, in Chromium.

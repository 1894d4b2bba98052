# The live map showed too few items, or old ones, as current

**Found by** a model using the map in Chromium.

| What was seen | Cause | Fix |
|---|---|---|
| In a narrow window, "256 items in view, live" where 355 were, after a search was cleared | The search card takes its room from the map there, and Leaflet follows only the window's size | The map follows the size of its own element, whatever changes it |
| The last answer stayed under new coordinates for as long as the next search took | It was cleared when the next came | It is cleared when the next is asked for. So is the count of the items in view. |
| "live" stayed for 4 to 13 s beside grey items | The colour followed the status, and the word followed the watch, which takes 10 s to fail | One function sets both, from both |
| Items on ground that the status showed as failing were live and in colour | The same | Failing ground in view casts doubt too |
| A layer turned grey when the list of layers failed | That list needs all ground, and its failure was taken for the layer's | It only empties the suggestions |

**Cost.** While some range fails, each status looks up every pixel in view among the failing ranges.

**Test.** `LiveMapTest.itemsFillTheRoomThatTheSearchCardGivesBack`, `anOldAnswerDoesNotStayWhileTheNextIsAwaited`, `greyItemsAreNeverCalledLive` and `itemsOnGroundThatDoesNotServeAreNotCalledLive`, in Chromium.

# One request can stop servers for seconds (open)

**Found by** models testing grants and searches.

| How it shows | Cause |
|---|---|
| A batch of 10,000 puts with `inside`, among 5,000 overlapping zones, stopped two or three servers' loops for 9 to 25 s. Other grants' calls failed, and the grant's limit on time did not count the work. | Each condition is a logged step, which every replica applies without a break. `RangeShapes.look` tests and collects every shape at the point. |
| A search along 16,000 spokes, over 30,000 layers of one item, held the loops for 5 s. In one layer it failed no call. | `RankedSearch`, `AreaSearch` and `GridSearch` visit every layer of a part, whatever the page has used. The loop waits for their lock. |

**The idea.** One meter of work for each request, which layers, notes, pieces and edges all draw on. Leaving the loop over layers early is not safe by itself: the span would count as answered without the other layers. Stopping `inside` at the first shape would leave `outside`, and shapes with very many edges in one cell. None of this has been tried.

**Test.** `RangeShapesTest.aConditionToBeInsideStopsAtTheFirstZone` and `RankedSearchTest.aPageAlongSuchARouteEndsAsSoonWhereEachItemHasItsOwnLayer` are expected to fail. They count the work of one step and of one page.

# A drop of a layer in use said that it had deleted nothing

**Found by** a model testing the clients.

**How it showed.** The 20 items of a layer were being put again, as a fleet's positions are, while it was dropped. In 40 of 40 drops the reply was `{"deleted": false, "count": 0}`. The drop itself was right. 0.3.0 does the same.

**Cause.** An item is deleted at its home's cut, but was counted when the home cleared the cut. By then a later write had replaced its row.

**Fix.** A write that replaces a row under an uncleared cut adds one to that cut's count. The count is part of the replicated state, so only cuts of cluster version 2 do this.

The tester also saw one drop of 600 items report 284, when its client was paused for longer than a retention of 3 s. That did not repeat, and was not looked into. Probably homes had forgotten their cuts, with their counts, before the client's repeat added them up.

**Cost.** None measured. A write looks at the cuts of its layer once more, if its home has any.

**Test.** `HomeDropTest.anItemThatIsPutAgainAfterTheCutCountsAsDeletedOnce`.

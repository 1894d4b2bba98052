# A grant that the standby's wrong clock had ended stayed ended

**Found by** a model following other testers' leads.

**How it showed.** The standby's clock was two days ahead for 8 s. After the promotion, a grant with a day left got 401, and the list of grants looked the same in both clusters.

**Cause.** The mirror compared live and ended grants as one list, to leave the end to each cluster's clock. So a standby with a slow clock also kept a grant that had ended in the source.

**Fix.** The two lists are compared each by itself. A table counts as copied once the standby has taken it, since one whose clock is ahead ends the grant again at once, and a mirror that waited for equal tables would never begin. The list of grants marks those that have ended.

Reviving a grant in the server whenever its end is ahead of the clock would be unsafe: a clock that is set back would bring back all ended grants.

**Cost.** While the standby's clock is past a live grant's end, its table changes four times a second.

**Test.** `MirrorScenarioTest.aGrantThatTheStandbysWrongClockHasEndedWorksOnceThatIsRight` and `GrantsTest.aGrantEndsWithNoticeAndWorksAgainOnceRenewed`.

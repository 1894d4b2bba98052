# A recorder that cannot log stops all writes beside a dead zone

**Open.** It costs availability, and no data.

**How it shows.** Of six servers a zone is dead, so a pair report needs all four others. If one cannot write, or [waits to be confirmed](a-waiting-recorder-stopped-queries.md), no write is saved.

**Narrowed.** A follower [no longer logs more than it can retire](a-full-servers-log-takes-its-room.md), so its own ranges are less likely to stop its log.

These were dropped by argument, and not built:

| Idea | Why not |
|---|---|
| Acknowledge a report from memory | After a restart the recorder answers as one that knows of no pair, and so confirms an old copy. |
| Let a waiting recorder save reports by a checkpoint | Its count of syncs must not rise, so no peer could tell if it were then set back to before the report. |
| Count a returned disk that the control range has not listed again | Starting servers would count another quorum than the leader did, and the two need not overlap. |

**Test.** Two cases of `FullRecorderScenarioTest` are expected to fail.

# Large requests exhaust or hold up a gateway

These are open, and no fix has been tried. Models testing the gateway, the clients and grants found them. The causes come from reading. `LargeRequestsTest` has an expected failure for each but the last.

| How it showed | Cause |
|---|---|
| Four batches with long filters ran a heap of 500 MB out of memory | Every filter is compiled before any call starts, to about 15 KB, and only the body is counted. |
| 24 listings of 10,000 items with fields did so with 600 MB | Only values are counted, not ids or decoded fields. |
| One request of 10,000 filtered reads held a thread for 3 to 11 s | They are parsed in one turn, before any right is checked. |
| 400,000 wide fences shut other callers' fences out | A thread builds one call's fences at a time, before rights are checked, and goes on after the caller has gone. |
| A listing's first page had 30 MiB | It reads 32 items to learn their size, and keeps them all. |
| 120 previews of 1 MiB were refused as too large | The whole values are held before they are cut. |
| 200 nearest searches over values of 1 MiB ended a gateway of 300 MB, in one try of ten | Not traced. This was taken for fixed, and showed when old cases were run again on a busy machine. It shows as often on 0.5.0. |

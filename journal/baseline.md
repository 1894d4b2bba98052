# The baseline

Commit `b19fde8fc65797b72c9511f0f67a20983005ff9c`, tagged `baseline`, is the first that did the whole job on a cluster. Later
versions are measured against it.

On one virtual machine with 8 AMD EPYC cores and 32 GB, which ran nine servers, the gateway and the load:

| | |
|---|---|
| Data | 135,233 GeoNames places and 5 million generated items, in 98 ranges; 1.63 to 1.77 million copies a server |
| Loading | 86,000 items a second |
| 1,000 circles of 100 m to 2,000 km, through the client and HTTP | 828 million items, none wrong; the same after SIGKILL of every process (restart: 5.2 s) |
| Peak mix, 5,000 operations a second for 30 s | 10,318 answers checked, none wrong, no error; query p50 0.42 ms, p99 3.2 ms; write p99 14.0 ms; 1.01 servers a query |
| Server CPU in that run | 673 µs an operation, on freshly restarted JVMs at a rate too low to batch anything |
| Three servers on five cores, 2 million items, 15,000 a second | query p99 3.0 ms, write p99 24 ms, 166 µs an operation |

It is not a version to run. The simulator later found that it can lose a write that is logged just behind a merge's
freeze ([simulator.md](simulator.md)), and its planner made 400 needless moves under those large scans.

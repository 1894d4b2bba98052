# `recover` ignored the last copy, on a disk that it had given up before

**Found by** the simulator (seed 3005826), and shown on real processes by a model testing the operator's tools.

**How it showed.** A second disaster took every current replica of the ground. A server that the first recovery had given up was back with its disk, and knew only dead servers. The ground was founded empty.

**Cause.** The census left out a server that is listed as gone. So its replicas were no copies, and nobody told it to set them aside.

**Fix.** The census keeps such servers apart: their replicas count as copies, and their leads for nothing. A run that may change things sends them their records, and waits until they are back with the folder set aside.
Servers are awaited by address, since another may have the name by now.

**Cost.** None.

**Test.** `RecoveryFaultsScenarioTest.aDiskThatAnEarlierRecoveryGaveUpIsTheLastCopy`.

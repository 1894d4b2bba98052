# The Kubernetes manifest may put two of three servers in one zone

**Open.**

**Found by** a model that read what the product assumes of other software. It has not been seen, since no Kubernetes cluster has run the manifest.

**Cause.** `ScheduleAnyway` is a preference. If a zone has no free machine at the first start, its server goes to another, and its volume keeps it there. The loss of that zone then stops the cluster.

**Tried.** We wrote `DoNotSchedule` with `minDomains: 3`, and took it back. By Kubernetes' manual, the least count is taken as zero while a zone has no machines.
With over three servers, no pod that restarts during a zone's outage could then be placed, and one failure would become two. A StatefulSet for each zone would be exact, but several of them roll at the same time.

**Test.** None. It needs a Kubernetes scheduler.

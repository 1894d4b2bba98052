# The Kubernetes manifest may put two of three servers in one zone

**Found by** a model that read what the product assumes of other software.

**Cause.** `ScheduleAnyway` is a preference. If a zone has no free machine at the first start, its server goes to another, and its volume keeps it there. The loss of that zone then stops the cluster.

**Tried.** We wrote `DoNotSchedule` with `minDomains: 3`, and took it back. By Kubernetes' manual, the least count is taken as zero while a zone has no machines.
With over three servers, no pod that restarts during a zone's outage could then be placed, and one failure would become two. A StatefulSet for each zone would be exact, but several of them roll at the same time.

**Fix.** The same rule, but it counts only the first three pods. They wait for a zone each, so the cluster has three zones for its replicas. No zone then counts more than one, and so the rule holds back no restart and no later pod.

**Cost.** With fewer than three zones the third pod waits, until the rule is taken out. So does a pod whose volume the old manifest has put in a crowded zone.

**Test.** `KubernetesManifestTest` applies the scheduler's formula. We also ran both manifests once on a real API server, controller manager and scheduler, with objects for machines and volumes but no containers.
With machines in two zones, the old one put two servers in one, and the new one left the third waiting until its zone had some. With six servers and one zone's machines gone, the other four restarted.

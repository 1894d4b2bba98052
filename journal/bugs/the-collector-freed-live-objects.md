# An overload ended a small server, whose collector had freed live objects

**Found by** a model studying overload in 0.6.0: one of three servers, each on one core, was gone after an overload of five times its capacity. Its log had been lost.

**How it showed.** The same scene with its logs kept ended a server at the first try:

```
ERROR ServerProcess - Halting after an unexpected failure
java.lang.ClassCastException: class [Ljdk.internal.vm.FillerElement; cannot be cast to class GroundCaller$Step
    at dev.meander.server.home.link.GroundTarget.oldest
```

**Wrong guess.** We had expected a full heap, or a queue without a bound. The heap was half empty.

**Cause.** A filler is what the collector leaves where an object has died, so no Java program can have a reference to one. Servers of one or two cores ran generational Shenandoah. In an overload, lists of steps
grow long, live for seconds, and are shifted and copied. This program does only that, and uses nothing of Meander:

```java
record Step(long number, byte[] value) {}
// 64 lists, and an array of a million that is overwritten at random, so that the old generation fills
while (true) {
    for (int i = 0; i < 10; i++) old[random.nextInt(old.length)] = new byte[64];
    int at = random.nextInt(64);
    List<Step> list = lists.get(at);
    for (int i = 0; i < 50; i++) list.add(new Step(++n, new byte[32]));
    if (list.size() > 30_000) {
        List<Step> batch = new ArrayList<>(list.subList(0, 100));
        list.subList(0, 100).clear();
        for (int i = 0; i < 40; i++) sink = new byte[2000];
        if (random.nextInt(3) == 0) lists.get(random.nextInt(64)).addAll(batch);
    }
    if (random.nextInt(2000) == 0) lists.set(at, new ArrayList<>(list));
    if (random.nextInt(300) == 0) for (Step step : list) check(step);
}
```

Runs of 70 s on Temurin 25.0.3, with `-Xmx600m -XX:ActiveProcessorCount=2`, on a busy machine:

| Collector | Compact headers | Runs that failed |
|---|---|---|
| Generational Shenandoah | yes | **3 of 4**, after 10 to 24 s: the same exception once, and twice a segmentation fault |
| Generational Shenandoah | no | 0 of 3 |
| ZGC | yes | 0 of 3 |
| G1 | yes | 0 of 3 |

We did not find the fault in the JDK, so we cannot say that compact headers are its cause and not only its timing.

**Why it mattered.** A halt is the good outcome. Memory that is freed and used again could as well have given a wrong row to a search or to the log, under a right checksum. Nothing shows that it ever did.

**Fix.** Every server with a heap of 1,000 MB or more uses ZGC. Keeping Shenandoah without compact headers was rejected: three passes prove too little.

**Cost.** On one busy core, ZGC took [a fifth more CPU](../collector.md) than Shenandoah did.

**Test.** `LauncherMemoryTest` checks the choice. No test of ours could show the JDK's fault reliably.

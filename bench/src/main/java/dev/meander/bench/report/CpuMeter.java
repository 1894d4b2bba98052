package dev.meander.bench.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The CPU time, user and system, of a set of processes that may come and go. */
public final class CpuMeter {
    private final Supplier<List<ProcessHandle>> processes;
    private final Map<Long, Long> lastMicros = new HashMap<>();

    public CpuMeter(Supplier<List<ProcessHandle>> processes) {
        this.processes = processes;
    }

    public long microsSinceLastCall() {
        long used = 0;
        for (ProcessHandle process : processes.get()) {
            long before = lastMicros.getOrDefault(process.pid(), 0L);
            long now = process.info()
                    .totalCpuDuration()
                    .map(time -> time.toNanos() / 1000)
                    .orElse(before);
            lastMicros.put(process.pid(), now);
            used += now - before;
        }
        return used;
    }
}

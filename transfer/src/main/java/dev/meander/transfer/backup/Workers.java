package dev.meander.transfer.backup;

import com.google.common.base.Throwables;
import dev.meander.client.MeanderClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Works through parts on several threads. After a failure no further part is begun, and the first failure is thrown. */
final class Workers {
    interface Job<T> {
        void run(T part) throws IOException;
    }

    interface ClientJob<T> {
        void run(MeanderClient client, T part) throws IOException;
    }

    private Workers() {}

    static <T> void each(int threads, List<T> parts, Job<T> job) throws IOException {
        run(threads, parts, (Queue<T> left) -> drain(left, job));
    }

    /** Gives each thread a client of its own, whose thread does as much of the work. */
    static <T> void each(int threads, List<T> parts, Supplier<MeanderClient> connect, ClientJob<T> job)
            throws IOException {
        run(threads, parts, (Queue<T> left) -> {
            try (MeanderClient client = connect.get()) {
                drain(left, part -> job.run(client, part));
            }
        });
    }

    private static <T> void drain(Queue<T> left, Job<T> job) throws IOException {
        for (T part = left.poll(); part != null; part = left.poll()) {
            job.run(part);
        }
    }

    private static <T> void run(int threads, List<T> parts, Job<Queue<T>> worker) throws IOException {
        List<T> shuffled = new ArrayList<>(parts);
        // Neighbouring parts have the same home, and so the same leader.
        Collections.shuffle(shuffled);
        Queue<T> left = new ConcurrentLinkedQueue<>(shuffled);
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        try (ExecutorService pool = Executors.newCachedThreadPool()) {
            for (int i = 0; i < Math.min(threads, parts.size()); i++) {
                pool.execute(() -> {
                    try {
                        worker.run(left);
                    } catch (Throwable failure) {
                        failures.add(failure);
                        left.clear();
                    }
                });
            }
        }
        Throwable first = failures.peek();
        if (first != null) {
            Throwables.throwIfInstanceOf(first, IOException.class);
            Throwables.throwIfUnchecked(first);
            throw new IllegalStateException(first);
        }
    }
}

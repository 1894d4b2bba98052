package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Futures;
import dev.meander.bench.check.BruteForce;
import dev.meander.bench.check.BruteForce.Question;
import dev.meander.bench.check.Digest;
import dev.meander.bench.check.HttpSearch;
import dev.meander.bench.report.Result;
import dev.meander.bench.world.Noise;
import dev.meander.bench.world.World;
import dev.meander.client.Cursor;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.launch.ClusterOptions;
import dev.meander.launch.LocalCluster;
import dev.meander.transfer.ItemReader;
import dev.meander.transfer.ReadOptions;
import dev.meander.transfer.Report;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Compare random circles of 100 m to 2,000 km with brute force, through the Java client and HTTP.")
final class VerifyCommand implements Callable<Integer> {
    private static final int THREADS = 4;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private WorldOptions data = new WorldOptions();

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "An imported file. Generated items then count only if --items is given.")
    private List<Path> files = List.of();

    @Option(names = "--circles", paramLabel = "N", description = "Default: 1000.")
    private int circles = 1000;

    @Option(names = "--http", paramLabel = "URL", description = "A gateway. Default: the local cluster's, or none.")
    private @Nullable String gateway;

    @Mixin
    private Output output = new Output();

    private final BruteForce truth = new BruteForce();
    private final Map<String, Long> counts = new LinkedHashMap<>();
    private final List<String> problems = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(circles >= 1 && circles <= 1_000_000, "--circles must be from 1 to 1000000");
        List.of("circles", "checked", "wrong", "errors", "items_returned").forEach(name -> counts.put(name, 0L));
        if (data.items != null || files.isEmpty()) {
            World world = data.world();
            truth.add(world.items(), world::item);
        }
        if (!files.isEmpty()) {
            List<Item> items = readFiles();
            truth.add(items.size(), i -> items.get((int) i));
        }
        String url = gateway != null
                ? gateway
                : cluster.local().map(LocalCluster::http).orElse(null);
        try (MeanderClient client = cluster.connect();
                HttpSearch http = url == null ? null : new HttpSearch(url, truth.layers());
                ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            List<Callable<Question>> tasks = new ArrayList<>();
            for (int i = 0; i < circles; i++) {
                long seed = Noise.of(data.seed, i);
                tasks.add(() -> compare(truth.draw(new SplittableRandom(seed)), client, http));
            }
            threads.invokeAll(tasks).forEach(Futures::getUnchecked);
        }
        Map<String, Object> figures = new LinkedHashMap<>(counts);
        figures.put("through", url == null ? List.of("client") : List.of("client", "http"));
        figures.put("problems", problems);
        output.print(figures);
        return problems.isEmpty() ? 0 : 1;
    }

    /** As in an import, the last row of an id wins and bad rows are left out. */
    private List<Item> readFiles() throws IOException {
        Map<List<String>, Item> items = new LinkedHashMap<>();
        for (Path file : files) {
            try (InputStream bytes = Files.newInputStream(file)) {
                ItemReader.read(
                        file.toString(),
                        bytes,
                        ReadOptions.DEFAULTS,
                        Report.NOBODY,
                        row -> items.put(
                                List.of(row.layer(), row.id()),
                                new Item(row.layer(), row.id(), row.lat(), row.lon(), row.value(), 0)));
            }
        }
        return List.copyOf(items.values());
    }

    private Question compare(Question question, MeanderClient client, @Nullable HttpSearch http)
            throws InterruptedException {
        try {
            judge("client", question, ask(client, question));
            if (http != null) {
                judge("http", question, http.ask(question));
            }
        } catch (MeanderException | IOException e) {
            blame("errors", question, e.toString());
        }
        long done = count("circles", 1);
        if (done % 100 == 0) {
            output.progress("Compared " + done + " of " + circles + " circles");
        }
        return question;
    }

    private Digest ask(MeanderClient client, Question question) {
        Search search = Search.circle(question.centre().lat(), question.centre().lon(), question.radiusMeters());
        search = truth.layers().isEmpty() ? search : search.layers(truth.layers());
        Digest digest = new Digest();
        client.stream(question.withValues() ? search : search.withoutValues(), page -> {
            for (Cursor item = page.cursor(); item.next(); ) {
                digest.add(item.layer(), item.id(), item.lat(), item.lon(), item.value());
            }
        });
        return digest;
    }

    private void judge(String through, Question question, Digest found) {
        count("checked", 1);
        count("items_returned", found.count());
        if (!found.matches(question.expected())) {
            blame(
                    "wrong",
                    question,
                    "%s gave %d items that differ from the %d of brute force"
                            .formatted(
                                    through, found.count(), question.expected().count()));
        }
    }

    private synchronized void blame(String counter, Question question, String what) {
        if (count(counter, 1) <= Result.MAX_PROBLEMS) {
            problems.add(question.radiusMeters() + " m around " + question.centre() + ": " + what);
        }
    }

    private synchronized long count(String name, long amount) {
        return counts.merge(name, amount, Long::sum);
    }
}

package dev.meander.bench.traffic;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Shard;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operations from a file, which is read whole first: a bad row stops the run before it has changed anything. */
public final class Replay implements Workload {
    private static final List<String> HEADER =
            List.of("at_us", "op", "layer", "id", "lat", "lon", "radius_m", "limit", "value");

    private record Name(String layer, String id) {}

    private final double speed;
    private final long warmUpNanos;
    private final Shard shard;
    private final List<Operation> operations = new ArrayList<>();
    private final List<Name> names = new ArrayList<>();
    private final Map<Name, Long> numbers = new HashMap<>();
    private long firstMicros = -1;
    private long lastMicros;
    private long queries;

    public Replay(Path file, double speed, double warmUpSeconds, Shard shard) throws IOException {
        checkArgument(speed > 0 && Double.isFinite(speed), "--speed must be above 0");
        Pace.checkWarmUp(warmUpSeconds);
        this.speed = speed;
        this.shard = shard;
        long line = 1;
        try (CsvReader<CsvRecord> reader =
                CsvReader.builder().detectBomHeader(true).ofCsvRecord(file)) {
            Iterator<CsvRecord> records = reader.iterator();
            checkArgument(
                    records.hasNext() && records.next().getFields().equals(HEADER),
                    "the header must be %s",
                    String.join(",", HEADER));
            while (records.hasNext()) {
                CsvRecord record = records.next();
                line = record.getStartingLineNumber();
                add(record);
            }
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(file + ": " + (e.getCause() == null ? e : e.getCause()).getMessage(), e);
        } catch (IllegalArgumentException | MeanderException e) {
            throw new IllegalArgumentException(file + ", line " + line + ": " + e.getMessage(), e);
        }
        warmUpNanos = queries == 0 ? 0 : (long) (warmUpSeconds * 1e9);
    }

    @Override
    public Iterator<Operation> operations(int lane, int lanes) {
        Shard part = new Shard(lane, lanes);
        List<Operation> own = IntStream.range(0, operations.size())
                .filter(i -> part.owns(operations.get(i) instanceof Change change ? change.item() : i))
                .mapToObj(operations::get)
                .toList();
        return Stream.concat(warmUp(own), own.stream()).iterator();
    }

    @Override
    public double peakRate() {
        return operations.size() / Math.max(1, durationNanos() / 1e9);
    }

    @Override
    public long warmUpNanos() {
        return warmUpNanos;
    }

    @Override
    public long durationNanos() {
        return nanos(lastMicros) + 1;
    }

    @Override
    public long number(String layer, String id) {
        return numbers.getOrDefault(new Name(layer, id), STRANGER);
    }

    @Override
    public String layer(long item) {
        return names.get((int) item).layer();
    }

    @Override
    public String id(long item) {
        return names.get((int) item).id();
    }

    @Override
    public boolean knowsInitialState(long item) {
        return false;
    }

    @Override
    public @Nullable State initial(long item) {
        return null;
    }

    @Override
    public void forEachInitial(Query query, double radiusMeters, LongConsumer visitor) {}

    /** The file's queries over and over, at about their own rate. Its writes are played once only. */
    private Stream<Operation> warmUp(List<Operation> own) {
        List<Query> asked = own.stream()
                .filter(Query.class::isInstance)
                .map(Query.class::cast)
                .toList();
        int count = (int) (asked.size() * (warmUpNanos / Math.max(1e9, (double) durationNanos())));
        return IntStream.range(0, count).mapToObj(i -> {
            Query query = asked.get(i % asked.size());
            long at = -warmUpNanos + warmUpNanos / count * i;
            return new Query(at, query.centre(), query.radiusMeters(), query.layer(), query.limit(), false);
        });
    }

    private void add(CsvRecord record) {
        long micros = whole(record, "at_us", Long.MAX_VALUE);
        checkArgument(micros >= lastMicros, "rows must be sorted by at_us");
        firstMicros = firstMicros < 0 ? micros : firstMicros;
        lastMicros = micros;
        long at = nanos(micros);
        checkArgument(at <= Pace.MAX_SECONDS * 1e9, "a replay may last %s seconds; raise --speed", Pace.MAX_SECONDS);
        String layer = text(record, "layer");
        String op = text(record, "op");
        if (op.equals("near")) {
            int limit = text(record, "limit").isEmpty() ? 0 : (int) whole(record, "limit", Integer.MAX_VALUE);
            Query query = new Query(
                    at, position(record), decimal(record, "radius_m"), layer.isEmpty() ? null : layer, limit, false);
            // The client refuses a bad search when it is built.
            var _ = query.search();
            if (shard.owns(queries++)) {
                operations.add(query);
            }
            return;
        }
        checkArgument(op.equals("put") || op.equals("delete"), "op must be put, delete or near, not '%s'", op);
        Name name = new Name(layer.isEmpty() ? Item.DEFAULT_LAYER : layer, text(record, "id"));
        if (shard.owns(name.layer().hashCode() + name.id().hashCode())) {
            long item = numbers.computeIfAbsent(name, _ -> {
                names.add(name);
                return names.size() - 1L;
            });
            byte[] value = text(record, "value").getBytes(UTF_8);
            operations.add(
                    op.equals("put")
                            ? Change.put(at, item, name.layer(), name.id(), position(record), value)
                            : new Change(at, item, Write.delete(name.layer(), name.id()), null));
        }
    }

    private long nanos(long micros) {
        return (long) ((micros - firstMicros) * 1000.0 / speed);
    }

    private static Position position(CsvRecord record) {
        return new Position(decimal(record, "lat"), decimal(record, "lon"));
    }

    private static long whole(CsvRecord record, String column, long max) {
        Long number = Longs.tryParse(text(record, column).strip());
        if (number == null || number < 0 || number > max) {
            throw new IllegalArgumentException(column + " must be a whole number from 0 to " + max);
        }
        return number;
    }

    private static double decimal(CsvRecord record, String column) {
        Double number = Doubles.tryParse(text(record, column).strip());
        if (number == null) {
            throw new IllegalArgumentException(column + " must be a number");
        }
        return number;
    }

    private static String text(CsvRecord record, String column) {
        return record.getField(HEADER.indexOf(column));
    }
}

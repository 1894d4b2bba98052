package dev.meander.kafka;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.protocol.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Reads one slice, a page for each poll. */
public final class MeanderSourceTask extends SourceTask {
    private static final String CURSOR = "cursor";
    private static final String SLICES = "slices";

    /** Connect can stop a task only between two polls. */
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** Connect saves an offset only with a record, and the cursor of the last change would expire. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(5);

    private @Nullable MeanderClient client;
    private Feed feed = Feed.ofAllLayers();
    private Map<String, String> partition = Map.of();
    private String topic = "";
    private String slices = "";
    private boolean snapshot;
    private @Nullable String cursor;
    private long heartbeatNanos = System.nanoTime();

    /** No change is sent before Connect has saved one. After a crash the feed would begin anew, and never undo that change. */
    private boolean hasOffset;

    @Override
    public String version() {
        return Protocol.RELEASE;
    }

    @Override
    public void start(Map<String, String> properties) {
        SourceConfig config = new SourceConfig(properties);
        String slice = requireNonNull(properties.get(SourceConfig.SLICE));
        feed = config.feed()
                .slice(Integer.parseInt(slice), config.getInt(SourceConfig.SLICES))
                .waitUpTo(WAIT);
        topic = config.getString(SourceConfig.TOPIC);
        snapshot = config.getBoolean(SourceConfig.SNAPSHOT);
        // It names neither the layers nor the number of slices, so that a change of those finds the old offset and
        // fails.
        partition = Map.of("slice", slice);
        slices = config.getInt(SourceConfig.SLICES).toString();
        // An added slice has no offset of its own to fail on.
        savedCursor(Map.of("slice", "0"));
        cursor = savedCursor(partition);
        hasOffset = cursor != null;
        client = config.connect();
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        ChangePage page = nextPage();
        Map<String, String> before = cursor == null ? Map.of() : Map.of(CURSOR, cursor, SLICES, slices);
        Map<String, String> after = Map.of(CURSOR, page.cursor(), SLICES, slices);
        cursor = page.cursor();
        List<SourceRecord> records = new ArrayList<>();
        for (ItemChange change : page.changes()) {
            boolean last = records.size() + 1 == page.changes().size();
            records.add(new SourceRecord(
                    partition,
                    last ? after : before,
                    topic,
                    ChangeStructs.KEY,
                    ChangeStructs.key(change),
                    ChangeStructs.VALUE,
                    ChangeStructs.value(change)));
        }
        if (records.isEmpty() && System.nanoTime() - heartbeatNanos >= 0) {
            heartbeatNanos = System.nanoTime() + HEARTBEAT.toNanos();
            records.add(new SourceRecord(partition, after, topic + ".heartbeats", Schema.STRING_SCHEMA, cursor));
        }
        return records;
    }

    private ChangePage nextPage() throws InterruptedException {
        if (!hasOffset) {
            // It may also be an earlier task's, which was saved late.
            String saved = savedCursor(partition);
            hasOffset = saved != null;
            cursor = hasOffset ? saved : cursor;
        }
        if (cursor != null && !hasOffset) {
            Thread.sleep(WAIT.toMillis());
            return new ChangePage(List.of(), cursor, true);
        }
        try {
            return requireNonNull(client)
                    .changes(cursor != null ? feed.after(cursor) : snapshot ? feed.beforeSnapshot() : feed);
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED) {
                throw new ConnectException(e.getMessage(), e);
            }
            Thread.sleep(WAIT.toMillis());
            throw new RetriableException(e.getMessage(), e);
        }
    }

    /** Throws if it is of another number of slices. */
    @CanIgnoreReturnValue
    private @Nullable String savedCursor(Map<String, String> slice) {
        Map<String, Object> offset = context.offsetStorageReader().offset(slice);
        if (offset != null && !slices.equals(offset.getOrDefault(SLICES, slices))) {
            throw new ConnectException("the offsets are of " + offset.get(SLICES) + " slices; reset them to change "
                    + SourceConfig.SLICES);
        }
        return offset == null ? null : (String) offset.get(CURSOR);
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
    }
}

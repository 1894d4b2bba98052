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
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/**
 * Reads one slice, a page for each poll. Connect may filter out any record, send any two to different partitions, and save
 * the offset of whichever it sent last. So each record is of one item, and has the cursor just after it.
 */
public final class MeanderSourceTask extends SourceTask {
    private static final String CURSOR = "cursor";
    private static final String SLICES = "slices";

    /** Connect can stop a task only between two polls. */
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** Connect saves an offset only with a record, and the cursor of the last change would expire. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(5);

    private final Transactions transactions = new Transactions();

    private @Nullable SourceConfig config;
    private @Nullable MeanderClient client;

    /** Only with transforms. No change is sent before it has passed. */
    private volatile @Nullable ConverterTrial trial;

    private Feed feed = Feed.ofAllLayers();
    private Map<String, String> partition = Map.of();
    private String topic = "";
    private String slice = "";
    private String slices = "";
    private @Nullable String cursor;
    private long heartbeatNanos = System.nanoTime();

    /** No change is sent before Connect has saved one. After a crash the feed would begin anew, and never undo that change. */
    private boolean hasOffset;

    private volatile boolean heartbeatDropped;
    private volatile boolean heartbeatUnreported;

    @Override
    public String version() {
        return Protocol.RELEASE;
    }

    @Override
    public void start(Map<String, String> properties) {
        config = new SourceConfig(properties);
        config.refuseConflicts();
        slice = requireNonNull(properties.get(SourceConfig.SLICE));
        feed = config.feed()
                .slice(Integer.parseInt(slice), config.getInt(SourceConfig.SLICES))
                .itemized()
                .waitUpTo(WAIT);
        topic = config.getString(SourceConfig.TOPIC);
        // It names neither the layers nor the number of slices, so that a change of those finds the old offset and
        // fails.
        partition = partitionOf(Integer.parseInt(slice));
        slices = config.getInt(SourceConfig.SLICES).toString();
        // An added slice has no offset of its own to fail on.
        savedOffset(partitionOf(0));
        takeSavedOffset();
        Transforms transforms = config.transforms();
        trial = transforms.needTrial() ? new ConverterTrial(transforms.needPlainHeartbeats()) : null;
        client = config.connect();
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        boolean transactionEnded = transactions.polling();
        if (heartbeatDropped || (transactionEnded && heartbeatUnreported)) {
            throw new ConnectException(
                    "a transform has dropped a heartbeat, without which Connect saves no cursor. Give it a"
                            + " predicate that spares the topic " + heartbeatTopic());
        }
        boolean fenced = !requireNonNull(config).getBoolean(SourceConfig.TRANSACTIONS) || transactions.areProven();
        ChangePage page = nextPage();
        if (!page.changes().isEmpty() && !(fenced && (trial == null || trial.hasPassed()))) {
            page = pause(requireNonNull(cursor));
        }
        cursor = page.cursor();
        List<SourceRecord> records = new ArrayList<>();
        for (ItemChange change : page.changes()) {
            String after = page.cursors().get(records.size());
            records.add(record(topic, ChangeStructs.key(change), ChangeStructs.value(change), after));
        }
        // Also beside changes, which may all be filtered out.
        if (System.nanoTime() - heartbeatNanos >= 0) {
            heartbeatNanos = System.nanoTime() + HEARTBEAT.toNanos();
            heartbeatUnreported = true;
            SourceRecord heartbeat = record(
                    heartbeatTopic(),
                    ChangeStructs.heartbeatKey(slice),
                    ChangeStructs.heartbeat(slice, cursor),
                    cursor);
            records.addAll(trial == null ? List.of(heartbeat) : trial.recordsFor(heartbeat));
        }
        return records;
    }

    /** Connect only logs what this throws. A record that it has not sent has no metadata. */
    @Override
    public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
        if (record.topic().equals(heartbeatTopic())) {
            transactions.recordReported();
            heartbeatUnreported = false;
            if (metadata == null) {
                heartbeatDropped = true;
            } else if (trial != null) {
                trial.sent(record, metadata.serializedValueSize());
            }
        }
    }

    /**
     * By the end of a transaction, the worker has reported all its records, unless it has dropped them all.
     */
    @Override
    public void commit() {
        transactions.committed();
    }

    static Map<String, String> partitionOf(int slice) {
        return Map.of("slice", Integer.toString(slice));
    }

    private String heartbeatTopic() {
        return requireNonNull(config).heartbeatTopic();
    }

    private SourceRecord record(String to, Struct key, Struct value, String after) {
        return new SourceRecord(
                partition,
                Map.of(CURSOR, after, SLICES, slices),
                to,
                null,
                ChangeStructs.KEY,
                key,
                ChangeStructs.VALUE,
                value,
                // The producer would stamp it likewise, but only after the transforms.
                System.currentTimeMillis());
    }

    private static ChangePage pause(String at) throws InterruptedException {
        Thread.sleep(WAIT.toMillis());
        return new ChangePage(List.of(), at, true);
    }

    private ChangePage nextPage() throws InterruptedException {
        if (!hasOffset) {
            // It may also be an earlier task's, which was saved late.
            takeSavedOffset();
        }
        if (cursor != null && !hasOffset) {
            return pause(cursor);
        }
        try {
            return cursor == null ? firstPage() : requireNonNull(client).changes(feed.after(cursor));
        } catch (MeanderException e) {
            failUnlessPassing(e);
            if (cursor != null && e.code() == ErrorCode.UNAVAILABLE) {
                failIfReplaced(cursor);
            }
            Thread.sleep(WAIT.toMillis());
            throw new RetriableException(e.getMessage(), e);
        }
    }

    /**
     * A task cannot tell whether an earlier one crashed before its first offset was saved. So it must not begin "now", which
     * would skip the changes since that one's start.
     */
    private ChangePage firstPage() {
        MeanderClient reader = requireNonNull(client);
        if (requireNonNull(config).getBoolean(SourceConfig.SNAPSHOT)) {
            return reader.changes(feed.beforeSnapshot());
        }
        String start = config.getString(SourceConfig.CURSOR);
        if (start.isEmpty()) {
            throw new ConnectException(
                    "without a snapshot, a new connector needs a cursor to begin at. For this moment, set "
                            + SourceConfig.CURSOR + "="
                            + reader.changes(config.feed()).cursor());
        }
        // Any later task would begin here too.
        hasOffset = true;
        cursor = start;
        return reader.changes(feed.after(start));
    }

    /** A client keeps to one cluster, and takes another's servers for down. A new one finds out who has the addresses now. */
    private void failIfReplaced(String after) {
        try (MeanderClient fresh = requireNonNull(config).connect()) {
            ChangePage unused = fresh.changes(feed.after(after).limit(1));
        } catch (MeanderException e) {
            failUnlessPassing(e);
        }
    }

    private static void failUnlessPassing(MeanderException e) {
        if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED) {
            throw new ConnectException(e.getMessage(), e);
        }
    }

    private void takeSavedOffset() {
        Map<String, Object> saved = savedOffset(partition);
        if (saved != null) {
            hasOffset = true;
            checkOffset(partition, saved);
            cursor = (String) saved.get(CURSOR);
        }
    }

    /** Operators can write offsets too. Throws unless this is one that a task could have saved. */
    static void checkOffset(Map<String, ?> partition, Map<String, ?> offset) {
        if (partition.size() != 1
                || !(partition.get("slice") instanceof String slice && slice.matches("0|[1-9]\\d*"))) {
            throw new ConnectException("an offset's partition is such as {\"slice\": \"0\"}, not " + partition);
        }
        if (!(offset.get(CURSOR) instanceof String cursor && !cursor.isBlank())
                || !(offset.get(SLICES) == null || offset.get(SLICES) instanceof String)) {
            throw new ConnectException("an offset is such as {\"cursor\": \"...\", \"slices\": \"1\"}, not " + offset);
        }
    }

    /** Throws if it is of another number of slices. */
    @CanIgnoreReturnValue
    private @Nullable Map<String, Object> savedOffset(Map<String, String> slice) {
        Map<String, Object> offset = context.offsetStorageReader().offset(slice);
        if (offset != null && !slices.equals(offset.getOrDefault(SLICES, slices))) {
            throw new ConnectException("the offsets are of " + offset.get(SLICES) + " slices; reset them to change "
                    + SourceConfig.SLICES);
        }
        return offset;
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
    }
}

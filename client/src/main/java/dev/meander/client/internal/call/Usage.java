package dev.meander.client.internal.call;

import dev.meander.client.ClientStage;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.SharedMap;
import dev.meander.client.internal.routing.Stamps;
import dev.meander.client.internal.rows.ArraySpace;
import dev.meander.client.internal.rows.HashPage;
import dev.meander.protocol.StageTimes;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the threads of one client share: what their calls take of the limits in its {@link ClientOptions}, its spare memory, its map, and its doubts. */
public final class Usage {
    public static final long MAX_WRITE_BYTES = 256L << 20;

    public final SharedMap map = new SharedMap();

    public volatile @Nullable Path scratchFolder;

    /** Told on the first thread whenever a caller has waited for the whole map. */
    public volatile Consumer<Cluster> onReady = cluster -> {};

    public final Stamps.Shared doubts = new Stamps.Shared();

    public final StageTimes<ClientStage> stages = new StageTimes<>(ClientStage.class);

    public final Intake.Waiting waitingReads = new Intake.Waiting();
    public final Intake.Waiting waitingWrites = new Intake.Waiting();
    final AtomicInteger reads = new AtomicInteger();
    /** Of the answers being gathered that are larger than a page. */
    final AtomicLong answerBytes = new AtomicLong();

    /** Of the replies that wait for a witness. */
    final AtomicLong unconfirmedBytes = new AtomicLong();
    /** Of the tables of names that are larger than a page. */
    final AtomicLong nameBytes = new AtomicLong();

    /** These may take so much however low {@code maxAnswerBytes} is, since a stream is the way to need little of that. */
    final long leastNameBytes;

    final HashPage.Pool hashPages = new HashPage.Pool();

    public final AtomicInteger writes = new AtomicInteger();
    public final AtomicLong writeBytes = new AtomicLong();

    /** How many calls have waited for a thread and been started, up to some bound. */
    public long started() {
        return waitingReads.started.get() + waitingWrites.started.get();
    }

    public Usage() {
        this(Runtime.getRuntime().maxMemory());
    }

    public Usage(long heapBytes) {
        leastNameBytes = heapBytes / 4;
        ArraySpace.load();
    }
}

package dev.meander.transfer.archive;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.client.AsyncClient;
import dev.meander.client.HomeSurvey;
import dev.meander.files.Durable;
import dev.meander.files.Presence;
import dev.meander.protocol.AccessGrants;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.wire.AccessTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Definitions} that one share of an archive has seen. A restore to any time takes these, so that it undoes no revocation.
 *
 * <p>What has gone in a recovery was <em>lost</em>, and not revoked. It is kept apart until the cluster has it again, or the archive no longer has
 * any time from before.
 */
public final class DefinitionFile {
    private static final int FORMAT = 1;
    private static final SealedJson JSON = new SealedJson("archive", "the definitions of an archive", FORMAT);
    private static final long PAUSE_NANOS = 5_000_000_000L;
    private static final Body EMPTY = new Body(FORMAT, Definitions.NONE, null, null, null);

    /**
     * 0.7.0 wrote only the first two.
     *
     * @param epoch that of the homes which gave the indexes and policies
     */
    record Body(
            int format,
            Definitions definitions,
            @Nullable Long cluster,
            @Nullable Long epoch,
            @Nullable Lost lost) {}

    /** @param base the last that had begun when they were found missing */
    record Lost(Definitions definitions, long base) {}

    private final Path file;
    private final Supplier<Catalog> catalog;
    private Body body = EMPTY;

    /** Whether the file is sound. It is not written before all definitions have been read. */
    private boolean written;

    DefinitionFile(Path share, Supplier<Catalog> catalog) {
        this.file = share.resolve("archive.definitions.json");
        this.catalog = catalog;
    }

    /** With those that were lost. Throws {@link IllegalArgumentException} if the file is missing, damaged or of another cluster. */
    public Definitions read() throws IOException {
        load();
        return body.definitions.and(lost());
    }

    private void load() throws IOException {
        if (!Presence.exists(file)) {
            // It is written before the first frame.
            checkArgument(catalog.get().head().bytes() == 0, "%s is missing", file);
            return;
        }
        Body found = JSON.read(file, Body.class);
        long cluster = catalog.get().cluster();
        checkArgument(
                cluster == 0 || found.cluster == null || found.cluster == cluster, "%s is of another cluster", file);
        body = found;
        written = true;
    }

    private Definitions lost() {
        return body.lost == null || catalog.get().hasPruned(body.lost.base) ? Definitions.NONE : body.lost.definitions;
    }

    /** From any thread. Keeps it up to date until the calls have ended, and says when it is first there. */
    public void keep(PatientCalls calls, AsyncClient client, Runnable begun) throws IOException {
        try {
            load();
        } catch (IllegalArgumentException damage) {
            calls.note(damage.getMessage() + ", and is written anew.");
        }
        Runnable nothing = () -> {};
        calls.begin(() -> calls.call(client::status, status -> {
            catalog.get().checkIsOf(status.getCluster());
            if (body.cluster != null && body.cluster != status.getCluster()) {
                body = EMPTY;
                written = false;
            }
            body = new Body(FORMAT, body.definitions, status.getCluster(), body.epoch, body.lost);
            // Each by itself, so that a home which is down holds up neither a revocation nor the changes.
            followGrants(calls, client, () -> {
                boolean isThere = written;
                followLayers(calls, client, isThere ? nothing : begun);
                (isThere ? begun : nothing).run();
            });
        }));
    }

    private void followGrants(PatientCalls calls, AsyncClient client, Runnable then) {
        calls.call(() -> Definitions.readAllowedGrants(client), grants -> {
            Definitions before = body.definitions;
            Definitions now = before.withGrants(grants.orElse(null));
            update(now, body.epoch, before.grants() != null && !follows(now, before.grantTable()), written);
            if (grants.isPresent()) {
                calls.after(PAUSE_NANOS, () -> followGrants(calls, client, () -> {}));
            } else {
                calls.note(Definitions.GRANTS_LEFT_OUT);
            }
            then.run();
        });
    }

    /** Whether its grants have come from that table by changes alone. */
    private static boolean follows(Definitions now, AccessTable before) {
        return now.grants() != null
                && AccessGrants.epochOf(now.grantTable()) == AccessGrants.epochOf(before)
                && now.grantTable().getRevision() >= before.getRevision();
    }

    private void followLayers(PatientCalls calls, AsyncClient client, Runnable then) {
        calls.call(
                () -> {
                    CompletableFuture<HomeSurvey> homes = client.survey();
                    return Definitions.readLayers(client, homes)
                            .thenApply(layers -> Map.entry(homes.join().epoch(), layers));
                },
                found -> {
                    // A file that names no epoch may be from before any recovery.
                    boolean recovered = !found.getKey().equals(Objects.requireNonNullElse(body.epoch, 0L));
                    update(found.getValue().withGrants(body.definitions.grants()), found.getKey(), recovered, true);
                    calls.after(PAUSE_NANOS, () -> followLayers(calls, client, () -> {}));
                    then.run();
                });
    }

    /** @param afterLoss whether what has gone since may have been lost */
    private void update(Definitions now, @Nullable Long epoch, boolean afterLoss, boolean saves) {
        Definitions gone = afterLoss ? body.definitions.lackingIn(now) : Definitions.NONE;
        Definitions lost = gone.and(lost().lackingIn(now));
        long base = body.lost != null && gone.equals(Definitions.NONE)
                ? body.lost.base
                : catalog.get().basesBegun();
        Body next =
                new Body(FORMAT, now, body.cluster, epoch, lost.equals(Definitions.NONE) ? null : new Lost(lost, base));
        if (saves && !(written && next.equals(body))) {
            try {
                Durable.replace(file, JSON.encode(next));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            written = true;
        }
        body = next;
    }
}

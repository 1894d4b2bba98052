package dev.meander.transfer.archive;

import dev.meander.client.AsyncClient;
import dev.meander.files.Durable;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.stream.PatientCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The latest {@link Definitions} that one share of an archive has seen. A restore to any time takes these, so that it undoes no revocation. */
public final class DefinitionFile {
    private static final int FORMAT = 1;
    private static final SealedJson JSON = new SealedJson("archive", "the definitions of an archive", FORMAT);
    private static final long PAUSE_NANOS = 5_000_000_000L;

    record Body(int format, Definitions definitions) {}

    private final Path file;
    private @Nullable Definitions written;

    DefinitionFile(Path share) {
        this.file = share.resolve("archive.definitions.json");
    }

    /** @throws IllegalArgumentException if it is damaged */
    Definitions read() throws IOException {
        return Files.exists(file) ? JSON.read(file, Body.class).definitions : Definitions.NONE;
    }

    /** From any thread. Keeps it up to date until the calls have ended, and says when it has first been written. */
    public void keep(PatientCalls calls, AsyncClient client, Catalog catalog, Runnable begun) {
        calls.begin(() -> calls.call(client::status, status -> {
            catalog.checkIsOf(status.getCluster());
            calls.call(() -> Definitions.readAllowed(client), first -> {
                if (first.grants() == null) {
                    calls.note(Definitions.GRANTS_LEFT_OUT);
                }
                follow(calls, client, first);
                begun.run();
            });
        }));
    }

    private void follow(PatientCalls calls, AsyncClient client, Definitions now) {
        if (!now.equals(written)) {
            try {
                Durable.replace(file, JSON.encode(new Body(FORMAT, now)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            written = now;
        }
        calls.after(
                PAUSE_NANOS,
                () -> calls.call(
                        () -> Definitions.read(client, client.survey(), now.grants() != null),
                        next -> follow(calls, client, next)));
    }
}

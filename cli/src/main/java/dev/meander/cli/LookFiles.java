package dev.meander.cli;

import dev.meander.files.Durable;
import dev.meander.server.recovery.coordinator.Looks;
import dev.meander.transfer.WholeFile;
import dev.meander.wire.Look;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** What {@code recover} last showed this user of each cluster, for as long as there is something to recover. */
record LookFiles(Path folder, Consumer<String> warn) implements Looks.Store {
    static LookFiles ofUser(Consumer<String> warn) {
        String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        Path base = state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(state);
        return new LookFiles(base.resolve("meander"), warn);
    }

    @Override
    public Look read(long cluster) {
        Path file = fileOf(cluster);
        try {
            return Files.exists(file) ? Look.parseFrom(Files.readAllBytes(file)) : Look.getDefaultInstance();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ". Give --plan", e);
        }
    }

    /** A machine without a home to write to must still be able to recover. */
    @Override
    public void write(long cluster, Look look) {
        Path file = fileOf(cluster);
        try {
            if (!look.equals(Look.getDefaultInstance())) {
                Durable.createDirectories(folder);
                WholeFile.write(file, look::writeTo);
            } else if (Files.exists(file)) {
                Files.delete(file);
            }
        } catch (IOException e) {
            warn.accept("Cannot write " + file + ", so give --plan with --accept-loss");
        }
    }

    private Path fileOf(long cluster) {
        return folder.resolve("look-" + Long.toHexString(cluster));
    }
}

package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.gateway.json.Json;
import dev.meander.wire.ClusterStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "readers", description = "List the archives for which the servers keep changes, or remove one.")
final class ReadersCommand extends ClientCommand {
    @Option(
            names = "--remove",
            paramLabel = "NAME",
            description = "Keep nothing more for this one. Stop it first, or it comes back.")
    private @Nullable String removed;

    @Override
    public Integer call() {
        try (MeanderClient client = cluster.connect()) {
            ClusterStatus status = client.status();
            if (!status.getCurrent()) {
                throw new MeanderException(ErrorCode.UNAVAILABLE, "the control range does not answer");
            }
            if (removed != null) {
                remove(client, status, removed);
            } else if (json) {
                terminal().print(Json.readers(status));
            } else {
                lines(status).forEach(terminal()::print);
            }
        }
        return Exit.OK;
    }

    private void remove(MeanderClient client, ClusterStatus status, String name) {
        if (status.getReadersList().stream()
                .noneMatch(reader -> reader.getName().equals(name))) {
            throw new MeanderException(ErrorCode.NOT_FOUND, "no reader is named " + name);
        }
        client.async().removeReader(name).join();
        if (json) {
            terminal().printJson(Map.of("removed", name));
        } else {
            terminal().print("The servers keep nothing more for " + name + ".");
        }
    }

    static List<String> lines(ClusterStatus status) {
        return status.getReadersList().stream()
                .map(reader -> "Reader " + reader.getName() + ": " + lag(reader) + ", last heard "
                        + seconds(reader.getSilentMs()) + " ago.")
                .toList();
    }

    static String lag(ClusterStatus.Reader copy) {
        return copy.getCompleteUntilMs() == 0 ? "has no whole copy yet" : seconds(copy.getLagMs()) + " behind";
    }

    private static String seconds(long millis) {
        return Terminal.decimal(millis / 1e3, 1) + " s";
    }
}

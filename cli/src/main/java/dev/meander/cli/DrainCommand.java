package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.wire.DrainReply;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move every replica off a server, so that it can be removed.")
final class DrainCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration STUCK_AFTER = Duration.ofMinutes(2);

    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--cancel", description = "Take the server back into service.")
    private boolean cancel;

    @Option(names = "--no-wait", description = "Return once the drain has been asked for.")
    private boolean noWait;

    @Override
    public Integer call() throws InterruptedException {
        DrainReply reply;
        try (MeanderClient client = cluster.connect()) {
            int left = -1;
            long progressNanos = System.nanoTime();
            for (reply = ask(client, DrainReply.getDefaultInstance());
                    !reply.getDone() && !noWait;
                    reply = ask(client, reply)) {
                if (reply.getReplicasLeft() != left && !cancel) {
                    left = reply.getReplicasLeft();
                    progressNanos = System.nanoTime();
                    terminal()
                            .say("Replicas left on " + name + ": " + left
                                    + (left == 0 ? ". Waiting until others have any history that it holds." : ""));
                } else if (System.nanoTime() - progressNanos > STUCK_AFTER.toNanos()) {
                    throw new MeanderException(
                            ErrorCode.UNAVAILABLE,
                            left == 0
                                    ? "the history on " + name + " has not been copied in " + STUCK_AFTER.toMinutes()
                                            + " minutes: it is large, or a server is down, cut off or full. The drain stays in force; run this again"
                                    : "nothing has left " + name + " for " + STUCK_AFTER.toMinutes()
                                            + " minutes. The drain stays in force; status says what holds it up");
                }
                Thread.sleep(POLL);
            }
        }
        if (json) {
            terminal().printJson(Map.of("done", reply.getDone(), "replicas_left", reply.getReplicasLeft()));
        } else if (reply.getDone()) {
            terminal().print(name + (cancel ? " is in service again." : " holds nothing, and can be stopped."));
        } else {
            terminal().print("Asked for. Run this again, or status, to follow it.");
        }
        return Exit.OK;
    }

    private DrainReply ask(MeanderClient client, DrainReply last) {
        return cancel ? client.cancelDrain(name) : client.drain(name, last);
    }
}

package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import dev.meander.protocol.Protocol;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Command;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.NamedReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** On the control range's leader: logs how far each named reader has come, and forgets those that have gone. */
final class NamedReaders {
    private static final int MAX_READERS = 128;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    /** Until then every layer stays recorded for it, which costs each write some work. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofDays(7);

    static final Duration NOTICED_AFTER = Duration.ofMinutes(1);

    private final Host host;
    private boolean forgetting;

    NamedReaders(Host host) {
        this.host = host;
    }

    List<Long> times() {
        return host.readers().stream().map(NamedReader::getTime).toList();
    }

    void answer(NamedReader reader, Consumer<Message> reply) {
        Message refusal = refusal(reader);
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        long now = host.clusterTime().millis();
        log(
                reader.toBuilder()
                        .setHeardMs(now)
                        .setLagMs(
                                host.version().current() < Protocol.SINCE_0_8
                                        ? 0
                                        : Math.clamp(reader.getLagMs(), 0, now)),
                applied -> reply.accept(
                        applied
                                ? answered(ControlReply.newBuilder())
                                : failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader")));
    }

    private @Nullable Message refusal(NamedReader reader) {

        if (!NAME.matcher(reader.getName()).matches() || reader.getTime() < 0 || reader.getCompleteUntilMs() < 0) {
            return failed(
                    Failure.Code.INVALID,
                    "a reader has a name of 1 to 64 letters, digits, dots, - and _, and no time below 0");
        }
        if (host.clusterTime().millis() == 0) {
            return failed(Failure.Code.UNAVAILABLE, "the control range has yet to learn the time");
        }
        if (!reader.getRemove()
                && host.readers().size() >= MAX_READERS
                && host.readers().stream().noneMatch(known -> known.getName().equals(reader.getName()))) {
            return failed(
                    Failure.Code.TOO_LARGE, "a cluster has at most " + MAX_READERS + " readers; see `meander readers`");
        }
        return null;
    }

    void tick() {
        for (NamedReader reader : host.readers()) {
            if (!forgetting && silentMillis(host, reader) > FORGOTTEN_AFTER.toMillis()) {
                forgetting = true;
                log(reader.toBuilder().setRemove(true), _ -> forgetting = false);
                return;
            }
        }
    }

    private void log(NamedReader.Builder reader, Consumer<Boolean> applied) {
        host.propose(Command.newBuilder().setReader(reader), applied);
    }

    static ClusterStatus.Builder describe(Host host, ClusterStatus.Builder status) {
        MirrorKeeper.describe(host, status);
        for (NamedReader reader : host.readers()) {
            long until = reader.getCompleteUntilMs();
            long lag = lagMillis(host, until, reader.getHeardMs() - reader.getLagMs());
            long silent = silentMillis(host, reader);
            status.addReadersBuilder()
                    .setName(reader.getName())
                    .setCompleteUntilMs(until)
                    .setLagMs(lag)
                    .setSilentMs(silent);
            if (silent > NOTICED_AFTER.toMillis()) {
                status.addNotices(Problems.problem(
                        "The reader " + reader.getName() + " has been silent for " + silent / 1000
                                + " s. The servers keep changes for it while they have room.",
                        "Start it again. If it is no longer wanted, run `meander readers --remove " + reader.getName()
                                + "`."));
            } else if (lag > NOTICED_AFTER.toMillis()) {
                status.addNotices(
                        Problems.problem(
                                "The reader " + reader.getName() + " is " + lag / 1000 + " s behind.",
                                "If that does not shrink, see its log, and give it a faster disk or link, or an archive more shares."));
            }
        }
        return status;
    }

    private static long silentMillis(Host host, NamedReader reader) {
        return Math.max(0, host.clusterTime().millis() - reader.getHeardMs());
    }

    /**
     * By whichever clock shows more: this server's wall clock may be behind, and the cluster time stands still while all machines are off.
     *
     * @param untilClusterMillis 0 if it is not known
     */
    static long lagMillis(Host host, long untilWallMillis, long untilClusterMillis) {
        long byWall = host.loop().wallMicros() / 1000 - untilWallMillis;
        long byCluster = untilClusterMillis == 0 ? 0 : host.clusterTime().millis() - untilClusterMillis;
        return untilWallMillis == 0 ? 0 : Math.max(0, Math.max(byWall, byCluster));
    }
}

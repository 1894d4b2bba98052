package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Protocol;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Command;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep;
import java.util.function.Consumer;

/** Logs a mirror's steps, on the leader of a standby's control range, and keeps the standby's version clock ahead of its source's. */
final class MirrorKeeper {
    private MirrorKeeper() {}

    /** Even a read is logged, since a deposed leader may not know of a promotion. */
    static void answer(Host host, MirrorStep asked, Consumer<Message> reply) {
        MirrorStep.Builder step = asked.toBuilder().clearLagMs();
        MirrorState.Builder state = step.getStateBuilder().setEpoch(host.map().lastRecovery());
        long sourceClock = state.getProgress().getSourceClock();

        if (Math.min(sourceClock, state.getNumber()) < 0
                || Math.max(sourceClock, state.getNumber()) >= KeptVersions.LIMIT) {
            reply.accept(failed(Failure.Code.INVALID, "no clock has such a reading"));
            return;
        }
        long now = host.clusterTime().millis();
        if (host.version().current() < Protocol.SINCE_0_8) {
            state.clearCompleteUntilClusterMs().getProgressBuilder().clearSourceEpoch();
            step.clearFollows().clearRenumbers();
        } else {
            step.setRenumbers(step.getKind() == MirrorStep.Kind.PROMOTE);
            state.setCompleteUntilClusterMs(now - Math.clamp(asked.getLagMs(), 0, now));
        }
        raiseClock(host);
        if (step.getKind() == MirrorStep.Kind.CLAIM || step.getKind() == MirrorStep.Kind.PROMOTE) {
            // The clock may have lost its lead while all servers were down.
            long least = Math.max(host.loop().wallMicros(), sourceClock) + KeptVersions.LEAD_MICROS;
            state.setNumber(Math.max(
                    state.getNumber(), Math.max(least, host.versionClock().now())));
        }
        host.propose(Command.newBuilder().setMirror(step), applied -> {
            raiseClock(host);
            reply.accept(
                    applied
                            ? answered(ControlReply.newBuilder()
                                    .setMirror(host.mirror().toBuilder().clearCompleteUntilClusterMs()))
                            : failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader"));
        });
    }

    /** The other servers catch up with this one's clock. Until they have, they refuse the mirror's number. */
    static void raiseClock(Host host) {
        MirrorState state = host.mirror();
        if (state.getNumber() != 0) {
            long ahead = state.getProgress().getSourceClock() + KeptVersions.LEAD_MICROS;
            host.versionClock().observe(Math.max(state.getNumber(), ahead));
        }
    }

    static void describe(Host host, ClusterStatus.Builder status) {
        MirrorState state = host.mirror();
        // A recovery of this range forgets the mirror, so the others' word counts until a promotion.
        if (state.getPromoted()) {
            if (status.hasMirror()) {
                status.addProblems(Problems.problem(
                        "A promotion is unfinished, so writes are refused.",
                        "If none is running, run `meander promote` again."));
            }
            status.clearMirror();
        } else if (state.getNumber() != 0) {
            long until = host.map().lastRecovery() > state.getEpoch()
                    ? 0
                    : state.getProgress().getCompleteUntilMs();
            long lag = NamedReaders.lagMillis(host, until, state.getCompleteUntilClusterMs());
            status.getMirrorBuilder().setCompleteUntilMs(until).setLagMs(lag);
            if (lag > NamedReaders.NOTICED_AFTER.toMillis()) {
                status.addNotices(Problems.problem(
                        "This standby is " + lag / 1000 + " s behind its source.",
                        "See the log of `meander mirror`. If the source is lost, run `meander promote`."));
            }
        }
    }
}

package dev.meander.server.cluster;

import dev.meander.wire.DiskState;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.function.Consumer;

/**
 * Tells a folder that has moved from a copy of one. Both start at another address than the cluster lists, and a copy
 * that announced its own would take the original's place. So such a server first asks who is at the listed address.
 */
final class Relocation {
    private final Host host;
    private final Consumer<String> refuse;
    /** The listed record at whose address no sound server with this id was found. */
    private Server vacant = Server.getDefaultInstance();

    private boolean asking;
    private long dueNanos;

    Relocation(Host host, Consumer<String> refuse) {
        this.host = host;
        this.refuse = refuse;
    }

    /** Whether it must keep quiet about where it is. Peers confirm only the disk at the address that they list. */
    boolean isInDoubt() {
        Server listed = host.map().server(host.self().getId());
        return listed != null
                && listed.getState() != Server.State.GONE
                && !listed.getAddress().equals(host.self().getAddress())
                && !listed.equals(vacant)
                && !host.confirmed();
    }

    void tick() {
        Server listed = host.map().server(host.self().getId());
        if (listed == null || !isInDoubt() || asking || host.loop().nanos() < dueNanos) {
            return;
        }
        asking = true;
        whoIsAt(listed, there -> {
            asking = false;
            dueNanos = host.loop().nanos() + Timing.REPORT;
            judge(listed, there);
        });
    }

    /** The answer is empty if nobody is at its address. */
    void whoIsAt(Server listed, Consumer<Survey> answer) {
        Message.Builder request = Message.newBuilder()
                .setRecovery(RecoveryRequest.newBuilder().setSurvey(RecoveryRequest.Survey.getDefaultInstance()));
        host.calls()
                .call(
                        listed.getAddress(),
                        request,
                        Timing.CALL,
                        reply -> answer.accept(reply.getRecoveryReply().getSurvey()));
    }

    /** If the other waits for its peers, they have yet to say which of the two is sound. */
    private void judge(Server listed, Survey there) {
        Server self = host.self();
        if (there.getSelf().getId() != self.getId()
                || there.getSelf().getAddress().equals(self.getAddress())
                || there.getDisk().getVerdict() == DiskState.Verdict.OUTDATED) {
            vacant = listed;
        } else if (there.getDisk().getVerdict() == DiskState.Verdict.CONFIRMED && !host.confirmed()) {
            refuse.accept(there.getSelf().getName() + " runs at " + listed.getAddress()
                    + " on another copy of this data folder."
                    + " To move it here, stop it and copy its folder again. A second cluster that is made from copies"
                    + " must not be able to reach the first");
        }
    }
}

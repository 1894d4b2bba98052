package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;

import dev.meander.protocol.ChangeRecords;
import dev.meander.server.base.Protos;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.Command;
import dev.meander.wire.Message;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits for one kind of message and picks its sender or receiver, since faults at random times seldom hit a step. */
final class Ambush implements SimNetwork.Tap {
    static final List<Predicate<Message>> MOMENTS = List.of(
            message -> message.getSnapshot().getNumber() > 0,
            message -> message.getSnapshot().getRecord().hasMeta(),
            message -> message.getPeer().getMergesCount() > 0,
            message -> message.getPeer().getAbsentCount() > 0,
            message -> message.getPeer().getHintsCount() > 0,
            message -> !ChangeRecords.isEmpty(message.getStep()),
            message -> message.getStepReply().getResultsCount() > 0,
            Message::hasWriteReply,
            raft(part -> part.getType() == RaftMessage.Type.VOTE),
            raft(part -> part.getType() == RaftMessage.Type.VOTE_REPLY),
            raft(part -> part.getType() == RaftMessage.Type.CAMPAIGN_NOW),
            raft(part -> part.getEntriesList().stream().anyMatch(entry -> entry.hasMembers())),
            command(Command::hasSplit),
            command(Command::hasMerge),
            command(Command::hasRedescribe));

    private final SimCluster cluster;
    private final World world;
    private final Predicate<Message> moment;
    private final Consumer<Machine> strike;
    private boolean sprung;
    private boolean lifted;

    private Ambush(SimCluster cluster, Predicate<Message> moment, Consumer<Machine> strike) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.moment = moment;
        this.strike = strike;
    }

    /** Strikes a running server at most once, and not after the result has been run. */
    static Runnable lay(SimCluster cluster, Predicate<Message> moment, Consumer<Machine> strike) {
        Ambush ambush = new Ambush(cluster, moment, strike);
        Runnable untap = cluster.network.tap(ambush);
        return () -> {
            ambush.lifted = true;
            untap.run();
        };
    }

    @Override
    public void sent(Computer from, Computer to, Message message) {
        if (sprung || !moment.test(message)) {
            return;
        }
        sprung = true;
        Computer target = world.chance(0.5) ? from : to;
        world.after(
                world.between(MICROS, 30 * MILLIS),
                () -> cluster.running().stream()
                        .filter(machine -> machine.computer == target && !lifted)
                        .forEach(strike));
    }

    private static Predicate<Message> raft(Predicate<RaftMessage> wanted) {
        return message -> message.getPeer().getRaftList().stream().anyMatch(wanted);
    }

    private static Predicate<Message> command(Predicate<Command> wanted) {
        return raft(part -> part.getEntriesList().stream()
                .anyMatch(entry -> wanted.test(Protos.parse(Command.parser(), entry.getCommand()))));
    }
}

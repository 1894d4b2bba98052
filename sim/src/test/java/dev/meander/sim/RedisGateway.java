package dev.meander.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.AsyncClient;
import dev.meander.gateway.common.Limits;
import dev.meander.gateway.common.Metrics;
import dev.meander.gateway.common.Pace;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import dev.meander.sim.world.SimLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The Redis side of a real gateway, around a client of the simulator. */
final class RedisGateway {
    private final Stage stage;
    private final Worker worker;
    private final DropsInDoubt drops = new DropsInDoubt();

    RedisGateway(Stage stage, SimLoop loop, AsyncClient client) {
        this.stage = stage;
        Limits limits = new Limits(1 << 30, false);
        worker = new Worker(
                loop, client, Security.none(), limits, new Metrics(limits, new SlowCallLog(Duration.ofHours(1))));
        tick();
    }

    private void tick() {
        worker.tick();
        worker.loop().schedule(Pace.TICK.toNanos(), this::tick);
    }

    Caller connect() {
        return new Caller();
    }

    final class Caller {
        private final EmbeddedChannel channel = new EmbeddedChannel();

        Caller() {
            RespConnection.serve(worker, channel, drops);
        }

        /** The gateway reads them now. */
        void send(String... commands) {
            channel.writeInbound(Unpooled.copiedBuffer(String.join("\r\n", commands) + "\r\n", UTF_8));
        }

        void closeOutput() {
            channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }

        List<String> call(String... commands) {
            send(commands);
            return replies(commands.length);
        }

        /** For replies of any number of lines. A PING marks their end, and is left out. */
        List<String> callAndPing(String... commands) {
            send(commands);
            send("PING");
            List<String> lines = repliesUntil(text -> text.endsWith("+PONG\r\n"));
            return lines.subList(0, lines.size() - 1);
        }

        List<String> replies(int lines) {
            return repliesUntil(text -> text.lines().count() == lines);
        }

        private List<String> repliesUntil(Predicate<String> complete) {
            StringBuilder replies = new StringBuilder();
            stage.cluster.await("the replies", 120, () -> {
                channel.runPendingTasks();
                for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
                    replies.append(bytes.toString(UTF_8));
                }
                return complete.test(replies.toString());
            });
            return replies.toString().lines().toList();
        }
    }
}

package dev.meander.gateway.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.testkit.StillLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On a loop where each look at the clock takes 10 µs. */
class CallerLineTest extends StillLoop implements Loop, Network {
    private final List<Runnable> tasks = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long now;

    @Test
    void manyCallersAreAnsweredInTurnOverSeveralShortPasses() {
        AsyncClient client = AsyncClient.on(this, this, ClientOptions.of("n:1"));
        Limits limits = new Limits(1 << 30, false);
        Worker worker = new Worker(
                this, client, Security.none(), limits, new Metrics(limits, new SlowCallLog(Duration.ofHours(1))));
        List<EmbeddedChannel> callers =
                Stream.generate(EmbeddedChannel::new).limit(3000).toList();
        callers.forEach(caller -> RespConnection.serve(worker, caller, new DropsInDoubt()));
        callers.forEach(caller -> caller.writeInbound(Unpooled.wrappedBuffer("PING\r\n".getBytes(UTF_8))));

        int answered = 0;
        for (int pass = 0; pass < 100; pass++) {
            List<Runnable> due = List.copyOf(tasks);
            tasks.clear();
            due.forEach(Runnable::run);
            int total = (int) callers.stream()
                    .takeWhile(caller -> !caller.outboundMessages().isEmpty())
                    .count();
            assertThat(total - answered).isLessThanOrEqualTo(1000);
            answered = total;
        }
        assertThat(answered).isEqualTo(callers.size());
    }

    @Override
    public long nanos() {
        now += 10_000;
        return now;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void listen(String address, Link.Handler handler) {}

    @Override
    public Link connect(String address, Link.Handler handler) {
        return (Link) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Link.class},
                (_, method, _) -> Defaults.defaultValue(method.getReturnType()));
    }
}

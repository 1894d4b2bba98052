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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a loop where each look at the clock takes 10 µs. */
class CallerLineTest extends StillLoop implements Loop, Network {
    private final List<Runnable> tasks = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long now;

    @Test
    void manyCallersAreAnsweredInTurnOverSeveralShortPasses() {
        List<EmbeddedChannel> callers = callersOf(new Limits(1 << 30, false), "PING\r\n");

        int answered = 0;
        for (int pass = 0; pass < 100; pass++) {
            runPass();
            int total = (int) callers.stream()
                    .takeWhile(caller -> !caller.outboundMessages().isEmpty())
                    .count();
            assertThat(total - answered).isLessThanOrEqualTo(1000);
            answered = total;
        }
        assertThat(answered).isEqualTo(callers.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 4000, 20_000})
    void noneIsResetForWantOfRoomInTheLine(int bytes) {
        Limits limits = new Limits(2 << 20, false);
        List<EmbeddedChannel> callers =
                callersOf(limits, "*2\r\n$6\r\nSELECT\r\n$" + bytes + "\r\n" + "x".repeat(bytes) + "\r\n");
        assertThat(limits.heldBytes.get()).isLessThanOrEqualTo(limits.maxHeldBytes);

        for (int pass = 0; pass < 100; pass++) {
            runPass();
        }

        assertThat(callers.stream().filter(caller -> !caller.isActive()).count())
                .isZero();
        assertThat(callers).allMatch(caller -> !caller.outboundMessages().isEmpty());
        assertThat(limits.heldBytes.get()).isZero();
    }

    /** They have all sent this within one pass. */
    private List<EmbeddedChannel> callersOf(Limits limits, String command) {
        AsyncClient client = AsyncClient.on(this, this, ClientOptions.of("n:1"));
        Worker worker = new Worker(
                this, client, Security.none(), limits, new Metrics(limits, new SlowCallLog(Duration.ofHours(1))));
        List<EmbeddedChannel> callers =
                Stream.generate(EmbeddedChannel::new).limit(3000).toList();
        callers.forEach(caller -> RespConnection.serve(worker, caller, new DropsInDoubt()));
        callers.forEach(caller -> caller.writeInbound(Unpooled.wrappedBuffer(command.getBytes(UTF_8))));
        return callers;
    }

    private void runPass() {
        List<Runnable> due = List.copyOf(tasks);
        tasks.clear();
        due.forEach(Runnable::run);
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

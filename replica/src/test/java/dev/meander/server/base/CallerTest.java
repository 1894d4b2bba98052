package dev.meander.server.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Note;
import dev.meander.wire.QueryReply;
import dev.meander.wire.Warmth;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CallerTest {
    @Test
    void aReplyThatNoFrameCanHoldFailsOnlyItsOwnCall() {
        List<Message> sent = new ArrayList<>();
        List<Message> monitored = new ArrayList<>();
        Note note =
                Note.newBuilder().setName(ByteString.copyFrom(new byte[600])).build();

        caller(Integer.MAX_VALUE, sent, monitored)
                .accept(Message.newBuilder()
                        .setQueryReply(QueryReply.newBuilder().addAllNotes(Collections.nCopies(30_000, note))));

        assertThat(sent).hasSize(1).isEqualTo(monitored);
        assertThat(sent.getFirst().getCall()).isEqualTo(7);
        assertThat(sent.getFirst().getFailure().getCode()).isEqualTo(Failure.Code.TOO_LARGE);
    }

    private static Caller caller(int linkVersion, List<Message> sent, List<Message> monitored) {
        // Its only call without arguments asks for its version.
        Link link = fake(
                Link.class, arguments -> arguments == null ? (Object) linkVersion : sent.add((Message) arguments[0]));
        Loop loop = fake(Loop.class, _ -> 0L);
        return new Caller(
                link,
                7,
                1,
                1,
                Warmth.WARM,
                new VersionClock(loop),
                new CausalClock(loop),
                Ticket.of("", null, 0, 0),
                monitored::add);
    }

    private static <T> T fake(Class<T> type, Function<Object[], Object> everyMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, _, arguments) -> everyMethod.apply(arguments)));
    }
}

package dev.meander.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link.Access;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Principal;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessGrant.Right;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorizationTest {
    private static final Set<Right> ALL = Set.of(Right.READ, Right.WRITE, Right.DROP);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            query {}                 | READ
            control { status {} }    | READ
            write { writes {} }      | WRITE
            drop {}                  | WRITE
            begin_restore {}         | WRITE
            control { layout {} }    | WRITE
            control { drain {} }     | ADMIN
            control { access {} }    | ADMIN
            control { mirror {} }    | ADMIN
            locate { survey: true count_items: true } | READ
            recovery {}              | ADMIN
            control { join {} }      | PEER
            control { report {} }    | PEER
            control { orders {} }    | PEER
            step {}                  | PEER
            call: 1                  | PEER
            """)
    void eachRequestNeedsItsAccess(String request, Access needed) throws IOException {
        for (Access access : Access.values()) {
            assertThat(allows(Principal.of(access), request)).isEqualTo(access.compareTo(needed) >= 0);
        }
        assertThat(allows(granted(ALL), request)).isEqualTo(request.contains("status") || request.contains("layout"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            query { layers: "a" layers: "%s" }                        | READ
            scan { layers: "%s" }                                     | READ
            history { layers: "%s" spans {} wait_ms: 1 }              | READ
            fetch { places { name: "\\1ax" } places { name: "\\1%sx" } } | READ
            locate { name: "\\1%sx" only_layers: "a" }                | READ
            locate { name: "\\1ax" more_names: "\\1%sx" }             | READ
            locate { count_layer: "%s" count_items: true }            | READ
            locate { only_layers: "%s" }                              | READ
            locate { count_layers: true only_layers: "%s" }           | READ
            write { writes { name: "\\1%sx" delete: true } }          | WRITE
            drop { layer: "%s" }                                      | DROP
            """)
    void aGrantNeedsTheRightOnEveryLayerNamed(String request, Right right) throws IOException {
        Set<Right> others = EnumSet.copyOf(ALL);
        others.remove(right);
        assertThat(allows(granted(Set.of(right)), request.formatted("a"))).isTrue();
        assertThat(allows(granted(others), request.formatted("a"))).isFalse();
        assertThat(allows(granted(ALL), request.formatted("b"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "scan {}",
                "history { spans {} }",
                "history { spans {} wait_ms: 1 }",
                "locate {}",
                "locate { more_names: '\\1ax' }",
                "locate { count_layers: true count_layer: 'a' }",
                "write { writes { name: '\\1ax' restore: 1 } }",
                "write { writes { name: '\\7a' } }",
                "drop { layer: 'a' restore: 1 }",
                "insert { items: 'short' }"
            })
    void aGrantHasNothingOfAllLayersOrOfARestore(String request) throws IOException {
        assertThat(allows(granted(ALL), request)).isFalse();
    }

    @Test
    void everyOtherKindOfRequestIsDenied() {
        assertThat(Message.getDescriptor().getOneofs().getFirst().getFields().stream()
                        .filter(body -> Authorization.refusal(granted(ALL), emptyOf(body)) == null)
                        .map(FieldDescriptor::getName))
                .containsExactlyInAnyOrder("map", "ping", "cancel", "end_import", "write");
        assertThat(Message.getDescriptor().getOneofs().getFirst().getFields())
                .allMatch(body -> Authorization.refusal(Principal.REVOKED, emptyOf(body)) != null);
    }

    @Test
    void withoutTheGrantsEveryRequestIsUnavailable() {
        assertThat(Message.getDescriptor().getOneofs().getFirst().getFields())
                .extracting(body -> requireNonNull(Authorization.refusal(Principal.UNKNOWN, emptyOf(body)))
                        .getFailure()
                        .getCode())
                .containsOnly(Failure.Code.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"where: 'x'", "patch { add: 'x' }"})
    void aWriteThatShowsFieldsNeedsTheRightToRead(String part) throws IOException {
        String request = "write { writes { name: '\\1ax' " + part + " } }";
        assertThat(allows(granted(Set.of(Right.WRITE)), request)).isFalse();
        assertThat(allows(granted(Set.of(Right.READ)), request)).isFalse();
        assertThat(allows(granted(Set.of(Right.READ, Right.WRITE)), request)).isTrue();
    }

    @Test
    void aPermittedWriteBesideARefusedOneIsToBeSentAgain() throws IOException {
        Message request = parse("write { writes { name: '\\1ax' } writes { name: '\\1bx' } }");
        assertThat(Authorization.refusal(granted(ALL), request))
                .satisfies(reply -> assertThat(reply.getWriteReply().getResultsList())
                        .extracting(result -> result.getFailure().getCode())
                        .containsExactly(Failure.Code.NOT_SENT, Failure.Code.UNAUTHORIZED));
    }

    @Test
    void everyPackedItemCounts() {
        assertThat(Authorization.refusal(granted(ALL), insert("a", "a"))).isNull();
        assertThat(Authorization.refusal(granted(ALL), insert("a", "ab", "a"))).isNotNull();
    }

    private static Message insert(String... layers) {
        ByteBuffer items = ByteBuffer.allocate(1000);
        for (String layer : layers) {
            PackedItems.put(
                    items, ItemName.of(layer.getBytes(UTF_8), new byte[] {'x'}), 0, 0, ByteString.EMPTY, new byte[0]);
        }
        return Message.newBuilder()
                .setInsert(InsertRequest.newBuilder().setItems(ByteString.copyFrom(items.flip())))
                .build();
    }

    private static Message emptyOf(FieldDescriptor body) {
        return Message.newBuilder()
                .setField(body, Message.getDefaultInstance().getField(body))
                .build();
    }

    private static Principal granted(Set<Right> rights) {
        return Principal.of(AccessGrant.newBuilder()
                .setName("team")
                .addLayers("a")
                .addAllRights(rights)
                .build());
    }

    private static boolean allows(Principal caller, String request) throws IOException {
        return Authorization.refusal(caller, parse(request)) == null;
    }

    private static Message parse(String text) throws IOException {
        return TextFormat.parse(text, Message.class);
    }
}

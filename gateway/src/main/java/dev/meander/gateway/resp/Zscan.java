package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.meander.client.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One {@code ZSCAN}, which is a page of a layer. */
final class Zscan {
    private static final int DEFAULT_COUNT = 100;
    private static final int MAX_COUNT = 1000;

    private final RespConnection connection;
    private final Arguments arguments;
    private final String layer;
    private final List<Reply> found = new ArrayList<>();
    private Glob pattern = Glob.ANY;
    private int count = DEFAULT_COUNT;

    private Zscan(RespConnection connection, Arguments arguments) {
        this.connection = connection;
        this.arguments = arguments;
        this.layer = arguments.key();
    }

    static CompletableFuture<Reply> run(RespConnection connection, Arguments arguments) {
        return new Zscan(connection, arguments).start();
    }

    private CompletableFuture<Reply> start() {
        String cursor = arguments.text();
        if (Longs.tryParse(cursor) == null) {
            throw invalid("invalid cursor");
        }
        while (arguments.remaining() > 0) {
            switch (arguments.word()) {
                case "match" -> pattern = new Glob(arguments.bytes());
                case "count" -> count = Math.clamp(arguments.integer(), 0, MAX_COUNT);
                default -> throw Arguments.syntaxError();
            }
        }
        if (count == 0) {
            throw Arguments.syntaxError();
        }
        return read(cursor);
    }

    /** Ids whose hashes collide have no number between them, so they come together. */
    private CompletableFuture<Reply> read(String cursor) {
        return connection.client().list(layer, count, cursor, false).thenCompose(page -> {
            page.items().forEach(this::add);
            String next = page.next().orElse("0");
            return Longs.tryParse(next) == null
                    ? read(next)
                    : CompletableFuture.completedFuture(
                            Reply.array(List.of(out -> out.bulk(next), Reply.array(found))));
        });
    }

    private void add(Item item) {
        byte[] member = item.id().getBytes(UTF_8);
        if (pattern.matches(member)) {
            connection.reserve(Reply.MEMBER_BYTES + member.length);
            arguments.heldBytes += Reply.MEMBER_BYTES + member.length;
            String score = Long.toString(Point.snapped(item).score());
            found.add(out -> out.bulk(member));
            found.add(out -> out.bulk(score));
        }
    }
}

package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.gateway.json.WriteFields;
import dev.meander.wire.AccessGrant.Right;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reading and writing items by name. */
final class ItemCalls {
    /** Room for one result of a batch, which may be an error's text. */
    private static final int RESULT_BYTES = 400;

    private static final int PREVIEW_BYTES = 256;

    private static final byte[] COORDINATES = "\"coordinates\"".getBytes(StandardCharsets.UTF_8);

    static final Set<ErrorCode> CLUSTER_FAULTS =
            Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN);

    private ItemCalls() {}

    /** A get, and how its item is to be shown. */
    record Asked(ItemKey key, ItemsJson.Style style, boolean preview) {
        static Asked of(String layer, String id, Target target) {
            ItemsJson.Style style = ItemCalls.style(target);
            boolean preview = target.flag("preview", false);
            target.refuseOthers();
            return new Asked(ItemKey.of(layer, id), style, preview);
        }

        Item shown(Optional<Item> found) {
            Item whole = found.orElseThrow(() -> new MeanderException(
                    ErrorCode.NOT_FOUND,
                    "layer " + Errors.quote(key.layer()) + " has no item " + Errors.quote(key.id()),
                    false));
            return preview ? previewOf(whole) : whole;
        }
    }

    static ItemsJson.Style style(Target target) {
        return new ItemsJson.Style(SearchCalls.wantsGeoJson(target), target.flag("values", true), true);
    }

    static void get(Exchange exchange) {
        Target target = exchange.target();
        Asked asked = Asked.of(layer(target), id(target), target);
        ItemsJson.Style style = asked.style;
        exchange.reply(
                SearchCalls.contentType(style),
                exchange.worker()
                        .get(exchange.client(), layer(target), id(target), style.values())
                        .thenApply(found -> {
                            Item item = asked.shown(found);
                            exchange.requireRoom(style.values() ? item.contentBytes() : 0);
                            return ItemsJson.item(item, style);
                        }));
    }

    static void put(Exchange exchange) {
        write(exchange, "put", WriteFields.of(exchange.takeBody()), Json::saved);
    }

    static void patch(Exchange exchange) {
        write(exchange, "patch", WriteFields.of(exchange.takeBody()), Json::saved);
    }

    static void delete(Exchange exchange) {
        byte[] body = exchange.takeBody();
        WriteFields fields = body.length == 0 ? new WriteFields() : WriteFields.of(body);
        write(exchange, "delete", fields, Json::deleted);
    }

    static void batch(Exchange exchange) {
        UnaryOperator<Write> folding = folding(exchange.target());
        exchange.target().refuseOthers();
        String key = KeyHeader.of(exchange.headers());
        GuardedClient client = exchange.client();
        byte[] body = exchange.takeBody();
        Function<LongConsumer, List<WriteFields.Entry>> parse = built -> WriteFields.batch(body, entry -> {
            Write write = entry.write();
            if (write != null) {
                client.require(write);
            }
            built.accept(memoryOf(entry));
        });
        Consumer<List<WriteFields.Entry>> send = entries -> batch(exchange, entries, key, folding);
        // A short outline may take long to build.
        if (BackgroundParse.isSmall(body) && Bytes.indexOf(body, COORDINATES) >= 0) {
            BackgroundParse.start(exchange, parse, send);
        } else {
            BackgroundParse.run(exchange, body, parse, send);
        }
    }

    /** Beyond what its text has been counted as. */
    private static int memoryOf(WriteFields.Entry entry) {
        Write write = entry.write();
        return RESULT_BYTES + (write == null ? 0 : write.conditionMemory());
    }

    private static void batch(
            Exchange exchange, List<WriteFields.Entry> entries, @Nullable String key, UnaryOperator<Write> folding) {
        KeyedBatch batch = new KeyedBatch(entries, key);
        List<Write> writes = batch.writes.stream().map(folding).toList();
        exchange.setLayers(Lists.transform(writes, Write::layer));
        exchange.reply(exchange.writer().batch(writes).thenApply(outcomes -> {
            outcomes.stream()
                    .map(Outcome::error)
                    .filter(error -> error != null && CLUSTER_FAULTS.contains(error.code()))
                    .findFirst()
                    .ifPresent(exchange::setPartFailed);
            return Json.batch(entries, batch.outcomes(outcomes));
        }));
    }

    private static void write(Exchange exchange, String op, WriteFields fields, Function<Outcome, byte[]> show) {
        if (exchange.headers().contains(HttpHeaderNames.IF_MATCH)
                || exchange.headers().contains(HttpHeaderNames.IF_NONE_MATCH)) {
            throw invalid("in place of If-Match and If-None-Match, use the parameter if_version or if_absent");
        }
        String key = KeyHeader.of(exchange.headers());
        if (key != null) {
            fields.setKey(key);
        }
        Target target = exchange.target();
        String version = target.optional("if_version");
        if (version != null) {
            fields.requireVersion(version);
        }
        fields.require(target.flag("if_absent", false), Write::ifAbsent);
        fields.require(target.flag("if_present", false), Write::ifPresent);
        fields.requireAll(target.all("where"), target.all("filter"));
        fields.requireZones(target.all("inside"), target.all("outside"));
        fields.allowInsert(target.flag("upsert", false));
        UnaryOperator<Write> folding = folding(target);
        target.refuseOthers();
        Supplier<Write> build = () -> folding.apply(fields.toWrite(op, layer(target), id(target)));
        Consumer<Write> send =
                write -> exchange.reply(exchange.writer().writeOrRead(write).thenApply(show));
        if (fields.hasLargeGeometry()) {
            exchange.client().require(Right.WRITE, List.of(layer(target)));
            exchange.compute(exchange.worker().polygons(), build, send);
        } else {
            send.accept(build.get());
        }
    }

    private static UnaryOperator<Write> folding(Target target) {
        return target.flag("fold", true) ? UnaryOperator.identity() : Write::unfolded;
    }

    /** With only the start of its value. A UTF-8 character has up to three bytes after its first, and is never cut. */
    static Item previewOf(Item item) {
        byte[] value = item.value();
        int end = Math.min(value.length, PREVIEW_BYTES);
        while (end < value.length && end > PREVIEW_BYTES - 3 && (value[end] & 0xC0) == 0x80) {
            end--;
        }
        return new Item(
                item.layer(),
                item.id(),
                item.lat(),
                item.lon(),
                Arrays.copyOf(value, end),
                item.version(),
                item.fields(),
                item.timeLeft(),
                item.geometry());
    }

    private static String layer(Target target) {
        return target.segments().get(2);
    }

    private static String id(Target target) {
        return target.segments().get(4);
    }
}

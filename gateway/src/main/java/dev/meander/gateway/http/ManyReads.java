package dev.meander.gateway.http;

import com.google.common.collect.Streams;
import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.Search;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.gateway.json.ParametersJson;
import dev.meander.geo.Position;
import dev.meander.protocol.Concurrently;
import dev.meander.protocol.Principal;
import dev.meander.wire.AccessGrant.Right;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One request for many reads. Its gets go to the cluster together, and its searches a few at a time. */
final class ManyReads {
    private static final int MAX_REPLY_BYTES = 32 << 20;

    /** What a read takes in memory until it has a result. */
    private static final int READ_BYTES = 400;
    /** Then the rest are refused too, since each may read megabytes before it is. */
    private static final int MAX_REFUSALS = 64;

    private record Get(ItemCalls.Asked asked, Result result) {}

    private final Exchange exchange;
    private final GuardedClient client;
    private final Principal caller;
    private final List<Get> gets = new ArrayList<>();
    private final List<Supplier<CompletableFuture<Void>>> calls = new ArrayList<>();
    private long bytes;
    private int failed;
    /** How many more of its searches have been refused as overloaded than answered. */
    private int refusals;

    private boolean ended;

    private ManyReads(Exchange exchange) {
        this.exchange = exchange;
        this.client = exchange.client();
        this.caller = client.caller();
    }

    static void run(Exchange exchange) {
        new ManyReads(exchange).start();
    }

    private void start() {
        exchange.target().refuseOthers();
        calls.add(() -> getAll(true));
        calls.add(() -> getAll(false));
        byte[] body = exchange.takeBody();
        BackgroundParse.run(
                exchange,
                body,
                built -> ParametersJson.reads(body, read -> {
                    Result result = plan(read);
                    built.accept(READ_BYTES + result.conditionMemory);
                    return result;
                }),
                this::call);
    }

    private void call(List<Result> results) {
        Concurrently.map(calls, Supplier::get)
                .whenComplete((_, _) -> ended = true)
                .thenRun(() -> send(results))
                .exceptionally(thrown -> {
                    exchange.fail(thrown);
                    return null;
                });
    }

    /** May run beside the loop. */
    private Result plan(ParametersJson.Element read) {
        Result result = new Result();
        try {
            Target target = new Target();
            List<List<Position>> routes = new ArrayList<>();
            read.readInto(target::add, routes::add);
            String op = target.required("op");
            if (routes.size() != (op.equals("along") ? 1 : 0)) {
                throw Errors.invalid("the op along has one route, a GeoJSON LineString, and no other op has any");
            }
            switch (op) {
                case "get" -> {
                    String layer = target.has("layer") ? target.required("layer") : Item.DEFAULT_LAYER;
                    gets.add(new Get(ItemCalls.Asked.of(layer, target.required("id"), target), result));
                }
                case "near" ->
                    planSearch(SearchCalls.asked(allowed(target), SearchCalls.circle(target), client), result);
                case "box" -> planSearch(SearchCalls.asked(allowed(target), SearchCalls.edges(target), client), result);
                case "along" -> {
                    planSearch(
                            SearchCalls.asked(allowed(target), SearchCalls.corridor(target, routes.getFirst()), client),
                            result);
                    result.conditionMemory +=
                            (long) SearchCalls.VERTEX_BYTES * routes.getFirst().size();
                }
                case "containing" -> planLookup(ShapeCalls.Asked.of(allowed(target), client), result);
                case "count" -> {
                    Search search = SearchCalls.matching(allowed(target), SearchCalls.boxOrCircle(target));
                    target.refuseOthers();
                    result.conditionMemory = search.conditionMemory();
                    calls.add(() -> result.await(() -> client.count(search), count -> result.add(Json.count(count))));
                }
                default ->
                    throw Errors.invalid(
                            "op must be get, near, box, along, count or containing, not " + Errors.quote(op));
            }
        } catch (MeanderException e) {
            failed++;
            result.parts.add(Json.error(e));
        }
        return result;
    }

    /** So that no filter is compiled for a caller who may not search. */
    private Target allowed(Target search) {
        String reason = caller.whyNot(Right.READ, search.layers());
        if (reason != null) {
            throw GuardedClient.refusal(reason);
        }
        return search;
    }

    private void planSearch(SearchCalls.Asked asked, Result result) {
        result.conditionMemory = asked.search().conditionMemory();
        calls.add(() -> exchange.worker()
                .reads()
                .run(
                        client.grant(),
                        () -> {
                            checkRoom(0);
                            return result.await(
                                    () -> client.search(asked.search()), answer -> encode(answer, asked, result));
                        },
                        _ -> result.size));
    }

    private void planLookup(ShapeCalls.Asked asked, Result result) {
        result.conditionMemory = asked.point().conditionMemory();
        calls.add(() -> result.await(() -> asked.run(client), found -> {
            Bytes out = new Bytes();
            ItemsJson json = new ItemsJson(asked.style(), out);
            json.begin();
            for (Item shape : found.items()) {
                json.addListed(shape);
                if (out.size() >= LongReply.PART_BYTES) {
                    result.add(out.take());
                }
            }
            asked.end(found, json);
            result.add(out.take());
        }));
    }

    private CompletableFuture<Void> getAll(boolean values) {
        List<Get> some = gets.stream()
                .filter(get -> get.asked.style().values() == values)
                .toList();
        List<ItemKey> keys = some.stream().map(get -> get.asked.key()).toList();
        Set<ItemKey> whole = some.stream()
                .filter(get -> !get.asked.preview())
                .map(get -> get.asked.key())
                .collect(Collectors.toSet());
        UnaryOperator<Item> kept = some.stream().noneMatch(get -> get.asked.preview())
                ? item -> item
                : item -> whole.contains(ItemKey.of(item.layer(), item.id())) ? item : ItemCalls.previewOf(item);
        return client.getAll(keys, values, kept)
                .thenAccept(found -> Streams.forEachPair(some.stream(), found.stream(), this::show));
    }

    private void show(Get get, ReadResult<Optional<Item>> found) {
        Bytes out = exchange.worker().scratch();
        try {
            new ItemsJson(get.asked.style(), out).add(get.asked.shown(found.get()));
        } catch (MeanderException e) {
            get.result.fail(e);
            return;
        }
        get.result.add(out.take());
    }

    private static void encode(Answer answer, SearchCalls.Asked asked, Result result) {
        Bytes out = new Bytes();
        ItemsJson json = new ItemsJson(asked.style(), out);
        json.begin();
        for (Cursor row = answer.cursor(); row.next(); ) {
            json.add(row);
            if (out.size() >= LongReply.PART_BYTES) {
                result.add(out.take());
            }
        }
        json.end(answer.next().orElse(null), asked.explain() ? answer.explain() : null);
        result.add(out.take());
    }

    /** A throw ends the whole request. */
    private void checkRoom(long more) {
        if (ended || !exchange.connection.channel.isActive()) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
        }
        if (bytes + more > MAX_REPLY_BYTES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "the results of one request are limited to " + (MAX_REPLY_BYTES >> 20)
                            + " MiB; send fewer reads, or give them a limit");
        }
    }

    private void send(List<Result> results) {
        List<byte[]> parts = new ArrayList<>();
        byte[] comma = {','};
        for (Result result : results) {
            if (!parts.isEmpty()) {
                parts.add(comma);
            }
            parts.addAll(result.parts);
        }
        Bytes text = exchange.worker().scratch().add("{\"results\":[");
        Runnable end = () -> text.add("],\"failed\":").addLong(failed).add('}');
        new LongReply<byte[]>(exchange, Exchange.JSON, 0, parts, text::add, end).send(text);
    }

    private final class Result {
        /** Of its JSON. They are small, since a collector may give a large array twice its size. */
        final List<byte[]> parts = new ArrayList<>(1);

        long size;
        long conditionMemory;

        <T> CompletableFuture<Void> await(Supplier<CompletableFuture<T>> read, Consumer<T> show) {
            if (refusals >= MAX_REFUSALS) {
                fail(new MeanderException(
                        ErrorCode.OVERLOADED, "most of this request's searches have been refused", false));
                return CompletableFuture.completedFuture(null);
            }
            return read.get().handle((value, thrown) -> {
                if (thrown == null) {
                    refusals--;
                    show.accept(value);
                } else {
                    MeanderException error = Errors.of(thrown);
                    refusals += error.code() == ErrorCode.OVERLOADED ? 1 : 0;
                    fail(error);
                }
                return null;
            });
        }

        void add(byte[] encoded) {
            checkRoom(encoded.length);
            exchange.reserve(encoded.length);
            bytes += encoded.length;
            size += encoded.length;
            for (int at = 0; at < encoded.length; at += LongReply.PART_BYTES) {
                parts.add(Arrays.copyOfRange(encoded, at, Math.min(encoded.length, at + LongReply.PART_BYTES)));
            }
        }

        void fail(MeanderException error) {
            failed++;
            if (ItemCalls.CLUSTER_FAULTS.contains(error.code())) {
                exchange.setPartFailed(error);
            }
            add(Json.error(error));
        }
    }
}

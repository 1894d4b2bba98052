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
import dev.meander.protocol.Concurrently;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One request for many reads. Its gets go to the cluster together, and its searches a few at a time. */
final class ManyReads {
    private static final int MAX_REPLY_BYTES = 32 << 20;

    /** What a read takes in memory until it has a result. */
    private static final int READ_BYTES = 400;

    private record Get(ItemCalls.Asked asked, Result result) {}

    private final Exchange exchange;
    private final GuardedClient client;
    private final List<Get> gets = new ArrayList<>();
    private final List<Supplier<CompletableFuture<Void>>> calls = new ArrayList<>();
    private long bytes;
    private int failed;
    private boolean ended;

    private ManyReads(Exchange exchange) {
        this.exchange = exchange;
        this.client = exchange.client();
    }

    static void run(Exchange exchange) {
        new ManyReads(exchange).start();
    }

    private void start() {
        exchange.target().refuseOthers();
        calls.add(() -> getAll(true));
        calls.add(() -> getAll(false));
        List<Result> results = ParametersJson.reads(exchange.takeBody(), this::plan);
        exchange.reply(Concurrently.map(calls, Supplier::get)
                .whenComplete((_, _) -> ended = true)
                .thenApply(_ -> joined(results)));
    }

    private Result plan(ParametersJson.Element read) {
        exchange.reserve(READ_BYTES);
        Result result = new Result();
        try {
            Target target = new Target();
            read.readInto(target::add);
            String op = target.required("op");
            switch (op) {
                case "get" -> {
                    String layer = target.has("layer") ? target.required("layer") : Item.DEFAULT_LAYER;
                    gets.add(new Get(ItemCalls.Asked.of(layer, target.required("id"), target), result));
                }
                case "near" -> planSearch(SearchCalls.asked(target, SearchCalls.circle(target)), result);
                case "box" -> planSearch(SearchCalls.asked(target, SearchCalls.edges(target)), result);
                case "count" -> {
                    Search search = SearchCalls.matching(target, SearchCalls.boxOrCircle(target));
                    target.refuseOthers();
                    calls.add(() -> result.await(client.count(search), Json::count));
                }
                default -> throw Errors.invalid("op must be get, near, box or count, not " + Errors.quote(op));
            }
        } catch (MeanderException e) {
            result.fail(e);
        }
        return result;
    }

    private void planSearch(SearchCalls.Asked asked, Result result) {
        calls.add(() -> exchange.worker()
                .reads()
                .run(
                        () -> result.await(client.search(asked.search()), answer -> encode(answer, asked)),
                        _ -> result.json.length));
    }

    private CompletableFuture<Void> getAll(boolean values) {
        List<Get> some = gets.stream()
                .filter(get -> get.asked.style().values() == values)
                .toList();
        List<ItemKey> keys = some.stream().map(get -> get.asked.key()).toList();
        return client.getAll(keys, values)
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
        get.result.set(out.take());
    }

    private byte[] encode(Answer answer, SearchCalls.Asked asked) {
        Bytes out = new Bytes();
        ItemsJson json = new ItemsJson(asked.style(), out);
        json.begin();
        for (Cursor row = answer.cursor(); row.next(); ) {
            json.add(row);
            checkRoom(out.size());
        }
        json.end(answer.next().orElse(null), asked.explain() ? answer.explain() : null);
        return out.take();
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

    private byte[] joined(List<Result> results) {
        Bytes out = new Bytes().add("{\"results\":[");
        for (int i = 0; i < results.size(); i++) {
            (i == 0 ? out : out.add(',')).add(results.get(i).json);
        }
        return out.add("],\"failed\":").addLong(failed).add('}').take();
    }

    private final class Result {
        byte[] json = {};

        <T> CompletableFuture<Void> await(CompletableFuture<T> read, Function<T, byte[]> encoding) {
            return read.handle((value, thrown) -> thrown == null ? encoding.apply(value) : failure(Errors.of(thrown)))
                    .thenAccept(this::set);
        }

        void fail(MeanderException error) {
            set(failure(error));
        }

        void set(byte[] encoded) {
            checkRoom(encoded.length);
            exchange.reserve(encoded.length);
            bytes += encoded.length;
            json = encoded;
        }

        private byte[] failure(MeanderException error) {
            failed++;
            if (ItemCalls.CLUSTER_FAULTS.contains(error.code())) {
                exchange.setPartFailed(error.code());
            }
            return Json.error(error);
        }
    }
}

package dev.meander.client;

import dev.meander.protocol.*;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import java.util.*;
import java.util.function.*;

/** The blocking client, with its own thread. An overload of connect will take a Security. */
public final class MeanderClient implements AutoCloseable {
    private MeanderClient() {}

    public static MeanderClient connect(String servers) {
        throw new UnsupportedOperationException();
    }

    public static MeanderClient connect(ClientOptions options) {
        throw new UnsupportedOperationException();
    }

    public AsyncClient async() {
        throw new UnsupportedOperationException();
    }

    public Outcome put(String layer, String id, double lat, double lon, byte[] value) {
        throw new UnsupportedOperationException();
    }

    public Outcome delete(String layer, String id) {
        throw new UnsupportedOperationException();
    }

    public Outcome write(Write write) {
        throw new UnsupportedOperationException();
    }

    public List<Outcome> batch(List<Write> writes) {
        throw new UnsupportedOperationException();
    }

    public Optional<Item> get(String layer, String id) {
        throw new UnsupportedOperationException();
    }

    public Answer search(Search search) {
        throw new UnsupportedOperationException();
    }

    public void stream(Search search, Consumer<Answer> onPage) {
        throw new UnsupportedOperationException();
    }

    public long count(Search search) {
        throw new UnsupportedOperationException();
    }

    public void export(Collection<String> layers, Consumer<List<Item>> onPage) {
        throw new UnsupportedOperationException();
    }

    public <T> T readMap(Function<ClusterMap, T> reader) {
        throw new UnsupportedOperationException();
    }

    public ControlReply control(ControlRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}

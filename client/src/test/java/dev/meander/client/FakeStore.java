package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.read.Found;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.RowPage;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Fetched;
import dev.meander.wire.LayerTotal;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.ScanReply;
import dev.meander.wire.ScanRequest;
import dev.meander.wire.WireBox;
import dev.meander.wire.WireItem;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The items behind all fake servers, searched by brute force. Every change is complete at once. */
final class FakeStore {
    private record Left(Note note, long atNanos) {}

    private record Found(Key key, WireItem item) {}

    final TreeMap<Key, WireItem> ground = new TreeMap<>();
    /** How many writes have taken effect. */
    int applied;

    private final Loop loop;
    private final TreeMap<Key, Left> notes = new TreeMap<>();
    private final TreeMap<Key, Key> homes = new TreeMap<>();
    private final Map<List<Long>, WriteResult> receipts = new HashMap<>();
    private long version;
    private long floor;
    int loweredRetentionMs;

    FakeStore(Loop loop) {
        this.loop = loop;
    }

    static ItemName name(String layer, String id) {
        return ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8));
    }

    long put(String layer, String id, double lat, double lon) {
        return put(name(layer, id), lat, lon, ByteString.copyFromUtf8("value of " + id));
    }

    long put(ItemName name, double lat, double lon, ByteString value) {
        Key key = name.groundKey(Geo.cell(lat, lon));
        depart(name, Note.newBuilder().setToLat(lat).setToLon(lon).setToCell(key.cell()));
        notes.remove(key);
        homes.put(name.homeKey(), key);
        ground.put(
                key,
                WireItem.newBuilder()
                        .setName(name.toWire())
                        .setLat(lat)
                        .setLon(lon)
                        .setValue(value)
                        .setVersion(version)
                        .build());
        return version;
    }

    void delete(ItemName name) {
        depart(name, Note.newBuilder().setDeleted(true));
    }

    void forgetNotes() {
        notes.clear();
        floor = version;
    }

    private void depart(ItemName name, Note.Builder note) {
        version += 10;
        Key old = homes.remove(name.homeKey());
        if (old != null) {
            WireItem item = ground.remove(old);
            note.setName(name.toWire())
                    .setVersion(version)
                    .setFromLat(item.getLat())
                    .setFromLon(item.getLon());
            notes.put(old, new Left(note.build(), loop.nanos()));
        }
    }

    WriteResult write(dev.meander.wire.Write write) {
        return receipts.computeIfAbsent(List.of(write.getClient(), write.getStamp()), id -> {
            ItemName name = ItemName.of(write.getName());
            Key key = homes.get(name.homeKey());
            long current = key == null ? 0 : ground.get(key).getVersion();
            if ((write.getIfAbsent() && key != null)
                    || (write.getIfPresent() && key == null)
                    || (write.getIfVersion() != 0 && write.getIfVersion() != current)) {
                return FakeServer.refusal(Failure.Code.CONFLICT);
            }
            applied++;
            if (write.getDelete()) {
                delete(name);
            } else {
                put(name, write.getLat(), write.getLon(), write.getValue());
            }
            return WriteResult.newBuilder()
                    .setVersion(version)
                    .setExisted(key != null)
                    .build();
        });
    }

    Fetched fetch(Key key) {
        Fetched.Builder fetched = Fetched.newBuilder().setFloor(floor);
        if (ground.containsKey(key)) {
            fetched.setItem(ground.get(key));
        } else if (notes.containsKey(key)) {
            fetched.setNote(notes.get(key).note);
        } else if (loweredRetentionMs != 0) {
            fetched.setLoweredRetentionMs(loweredRetentionMs)
                    .setLoweredFloor(floor)
                    .clearFloor();
        }
        return fetched.build();
    }

    ScanReply scan(ScanRequest request, Span span, int limit) {
        RowPage page = new RowPage(request.getPageBytes());
        Key next = ground.subMap(span.start(), span.end()).keySet().stream()
                .skip(limit)
                .findFirst()
                .orElse(span.end());
        ground.subMap(span.start(), next).values().forEach(item -> {
            ItemName name = ItemName.of(item.getName());
            if (Wire.span(request.getHomes()).contains(name.homeKey())) {
                page.add(name.bytes(), Chunk.stored(name, item, true, true));
            }
        });
        return ScanReply.newBuilder()
                .setRows(page.toWire())
                .setNext(Wire.of(next))
                .build();
    }

    LocateReply count(Span span) {
        Collection<Key> keys = homes.subMap(span.start(), span.end()).values();
        LocateReply.Builder reply = LocateReply.newBuilder()
                .setNext(Wire.of(span.end()))
                .setItems(keys.size())
                .setSettled(version);
        keys.forEach(key -> reply.addLayers(LayerTotal.newBuilder()
                .setLayer(ItemName.of(ground.get(key).getName()).layer())
                .setCount(1)));
        return reply.build();
    }

    LocateReply locate(Span span, long since, int limit) {
        LocateReply.Builder reply = LocateReply.newBuilder().setNext(Wire.of(span.end()));
        for (Map.Entry<Key, Key> home : homes.subMap(span.start(), span.end()).entrySet()) {
            if (reply.getPlacesCount() == limit) {
                return reply.setNext(Wire.of(home.getKey())).build();
            }
            WireItem item = ground.get(home.getValue());
            if (item.getVersion() <= since) {
                continue;
            }
            reply.addPlaces(Place.newBuilder()
                    .setName(item.getName())
                    .setCell(home.getValue().cell())
                    .setVersion(item.getVersion()));
        }
        return reply.build();
    }

    QueryReply.Builder query(QueryRequest request, SpanSet answered) {
        WireBox box = request.getBox();
        Circle circle = new Circle(request.getLat(), request.getLon(), request.getRadiusM());
        Area area = request.hasCorridor()
                ? Corridor.decode(request.getCorridor().asReadOnlyByteBuffer())
                : request.hasBox() ? new Box(box.getSouth(), box.getWest(), box.getNorth(), box.getEast()) : circle;
        List<Found> found = new ArrayList<>();
        for (Span span : answered.spans()) {
            ground.subMap(span.start(), span.end()).forEach((key, item) -> {
                if (area.contains(item.getLat(), item.getLon())
                        && (request.getLayersCount() == 0
                                || request.getLayersList()
                                        .contains(ItemName.of(item.getName()).layer()))) {
                    found.add(new Found(key, item));
                }
            });
        }
        if (request.getLimit() > 0) {
            found.sort(Comparator.comparingDouble(f -> circle.distanceMeters(f.item.getLat(), f.item.getLon())));
            found.subList(Math.min(found.size(), request.getLimit()), found.size())
                    .clear();
        }
        QueryReply.Builder reply = QueryReply.newBuilder().setWindowMicros(request.getWindowMicros());
        long bytes = 0;
        for (int i = 0; i < found.size(); i++) {
            if (bytes >= request.getPageBytes() * (request.getLimit() > 0 ? 16L : 1)) {
                reply.setPageFull(true);
                if (request.getLimit() == 0) {
                    answered.remove(new Span(found.get(i).key, Key.END));
                    found.subList(i, found.size()).clear();
                }
                break;
            }
            bytes += found.get(i).item.getSerializedSize();
        }
        boolean values = !request.getWithoutValues() && !(request.getLimit() > 0 && reply.getPageFull());
        addRows(reply, found.stream().map(Found::item).toList(), values);
        answered.spans().forEach(span -> reply.addAnswered(Wire.of(span)));
        notes.forEach((key, left) -> {
            Note note = left.note;
            if (answered.contains(key)
                    && loop.nanos() - left.atNanos < request.getWindowMicros() * 1000
                    && !note.getDeleted()
                    && area.contains(note.getFromLat(), note.getFromLon())
                    && area.contains(note.getToLat(), note.getToLon())
                    && !answered.contains(new Key(note.getToCell(), key.hash()))) {
                reply.addNotes(note);
            }
        });
        return reply;
    }

    /** Rows whose ids are numbered {@code from} on. */
    static List<Chunk> numbered(String layer, int from, int count) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        addRows(
                reply,
                IntStream.range(from, from + count)
                        .mapToObj(i -> WireItem.newBuilder()
                                .setName(name(layer, "checkin-" + i).toWire())
                                .build())
                        .toList(),
                false);
        return Chunk.of(reply.build());
    }

    /** Adds the chunk's names, and gives the positions of those that were there already. */
    static List<Integer> addAll(SeenNames seen, Chunk chunk) {
        List<Integer> repeats = new ArrayList<>();
        RowGroup rows = chunk.rows();
        for (int first = 0; first < chunk.count; first += SeenNames.MAX_ROWS) {
            long met = seen.addNext(chunk.layer, rows, Math.min(SeenNames.MAX_ROWS, chunk.count - first));
            for (; met != 0; met &= met - 1) {
                repeats.add(first + Long.numberOfTrailingZeros(met));
            }
        }
        return repeats;
    }

    static void addRows(QueryReply.Builder reply, List<WireItem> items, boolean values) {
        Map<String, List<byte[]>> layers = new TreeMap<>();
        for (WireItem item : items) {
            ItemName name = ItemName.of(item.getName());
            layers.computeIfAbsent(name.layer(), layer -> new ArrayList<>())
                    .add(Chunk.stored(name, item, values, true));
        }
        layers.forEach((layer, rows) ->
                reply.setRowGroups(reply.getRowGroups().concat(ByteString.copyFrom(RowGroup.of(layer, rows)))));
    }
}

package dev.meander.transfer.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import dev.meander.protocol.ItemName;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Row;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The items of one layer of a source, for another layer or the same. */
public record OneLayer(Source whole, String layer, String into) implements Source {
    public OneLayer {
        for (String name : List.of(layer, into)) {
            checkArgument(
                    !name.isEmpty() && Utf8.encodedLength(name) <= ItemName.MAX_LAYER_BYTES,
                    "a layer is 1 to 128 bytes of UTF-8");
            checkArgument(!name.equals(Ledger.LAYER), "the layer %s is for restores alone", name);
        }
    }

    @Override
    public String id() {
        return Hashing.sha256()
                .hashString(whole.id() + layer.length() + ":" + layer + into, UTF_8)
                .toString();
    }

    @Override
    public Optional<Instant> time() {
        return whole.time();
    }

    @Override
    public int parts() {
        return whole.parts();
    }

    /** A live cluster keeps its own policies and grants. */
    @Override
    public Definitions definitions() {
        List<Definitions.Index> indexes = whole.definitions().indexes().stream()
                .filter(index -> index.layer().equals(layer))
                .map(index -> new Definitions.Index(into, index.field()))
                .toList();
        return new Definitions(indexes, List.of(), null);
    }

    /** A misspelt layer, or a time after its drop, must not pass for a restore that has succeeded. */
    @Override
    public void prepare(IntPredicate wanted) throws IOException {
        whole.prepare(wanted);
        if (hasItemIn(wanted)) {
            return;
        }
        IntPredicate others = wanted.negate();
        boolean isInOthers = false;
        if (IntStream.range(0, parts()).anyMatch(others)) {
            whole.prepare(_ -> true);
            isInOthers = hasItemIn(others);
        }
        checkArgument(
                isInOthers,
                "the layer %s has no item %s",
                layer,
                time().map(time -> "at " + time).orElse("in this backup"));
    }

    private boolean hasItemIn(IntPredicate parts) throws IOException {
        AtomicBoolean found = new AtomicBoolean();
        for (int part = 0; part < parts() && !found.get(); part++) {
            if (parts.test(part)) {
                read(part, _ -> found.set(true));
            }
        }
        return found.get();
    }

    @Override
    public void read(int part, Consumer<Row> sink) throws IOException {
        whole.read(part, row -> {
            if (row.layer().equals(layer)) {
                sink.accept(layer.equals(into) ? row : Source.row(row.line(), into, row.item()));
            }
        });
    }
}

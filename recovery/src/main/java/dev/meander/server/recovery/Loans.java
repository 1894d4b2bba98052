package dev.meander.server.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which items other copies lend to the ranges that are to be founded on this server, and which of the best copies' own
 * are known to have gone. It holds only names. {@link LentRows} fetches the rows.
 */
public final class Loans {
    /** One copy, and keys that lie in one of its parts. */
    record Lender(Copy copy, Span span) {}

    /** @param items not empty, and in key order */
    record Loan(Lender lender, List<Place> items) {
        Key first() {
            return keyOf(items.getFirst());
        }
    }

    private final Multimap<Lender, Place> lent = LinkedHashMultimap.create();
    private final Map<Place, Long> gone = new HashMap<>();
    private final Set<ByteString> spares = new HashSet<>();

    void add(RecoveryRequest.Lend lend) {
        lent.putAll(new Lender(lend.getLender(), Wire.span(lend.getSpan())), lend.getItemsList());
        if (lend.getSpares()) {
            lend.getItemsList().forEach(item -> spares.add(item.getName()));
        }
        lend.getGoneList()
                .forEach(item -> gone.merge(at(item.getName(), item.getCell()), item.getVersion(), Math::max));
    }

    /** The wanted items at those keys, in order of each lender's first. */
    List<Loan> within(Span keys, Predicate<Place> wanted) {
        List<Loan> loans = new ArrayList<>();
        for (Lender lender : lent.keySet()) {
            if (lender.span.overlaps(keys)) {
                List<Place> items = lent.get(lender).stream()
                        .filter(item -> wanted.test(item) && keys.contains(keyOf(item)))
                        .sorted(Comparator.comparing(Loans::keyOf))
                        .toList();
                if (!items.isEmpty()) {
                    loans.add(new Loan(lender, items));
                }
            }
        }
        loans.sort(Comparator.comparing(Loan::first));
        return loans;
    }

    /** The items at those keys that are known to have gone, each with the highest version that has. */
    Map<Place, Long> goneWithin(Span keys) {
        return Map.copyOf(Maps.filterKeys(gone, item -> keys.contains(keyOf(item))));
    }

    /** Whether the item is lent because its row at a later place is lost. */
    boolean isSpare(ByteString name) {
        return spares.contains(name);
    }

    static Key keyOf(Place item) {
        return ItemName.of(item.getName()).groundKey(item.getCell());
    }

    public static Place placeOf(Change item) {
        return at(item.getName(), item.getCell()).toBuilder()
                .setVersion(item.getVersion())
                .build();
    }

    /** Without a version. */
    public static Place at(ByteString name, long cell) {
        return Place.newBuilder().setName(name).setCell(cell).build();
    }
}

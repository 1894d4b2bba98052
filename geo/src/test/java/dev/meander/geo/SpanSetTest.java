package dev.meander.geo;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpanSetTest {
    @Test
    void behavesLikeASetOfBits() {
        SplittableRandom random = new SplittableRandom(4);
        SpanSet set = new SpanSet();
        BitSet model = new BitSet();
        for (int i = 0; i < 50_000; i++) {
            int from = random.nextInt(60);
            int to = Math.max(0, from + random.nextInt(-2, i % 10 == 0 ? 40 : 5));
            Span span = new Span(key(from), key(to));
            assertEquals(model.get(from), set.contains(key(from)));
            assertEquals(model.nextClearBit(from) >= to, set.covers(span));
            boolean adding = random.nextBoolean();
            model.set(from, Math.max(from, to), adding);
            if (adding) {
                set.add(span);
            } else {
                set.remove(span);
            }
            List<Span> runs = new ArrayList<>();
            for (int at = model.nextSetBit(0); at >= 0; at = model.nextSetBit(model.nextClearBit(at))) {
                runs.add(new Span(key(at), key(model.nextClearBit(at))));
            }
            assertEquals(runs, set.spans());
            assertEquals(model.isEmpty(), set.isEmpty());
        }
    }

    private static Key key(int number) {
        return new Key(number / 3, number % 3);
    }
}

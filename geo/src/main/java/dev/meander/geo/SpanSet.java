package dev.meander.geo;

import java.util.ArrayList;
import java.util.List;

/** A set of keys, kept as sorted spans of which no two touch. */
public final class SpanSet {
    private final List<Span> spans = new ArrayList<>();

    public SpanSet() {}

    public SpanSet(Iterable<Span> initial) {
        for (Span span : initial) {
            add(span);
        }
    }

    public void add(Span span) {
        if (span.isEmpty()) {
            return;
        }
        Key start = span.start();
        Key end = span.end();
        int from = firstEndingAfter(start);
        if (from > 0 && spans.get(from - 1).end().equals(start)) {
            from--;
        }
        int to = from;
        for (; to < spans.size() && !end.isBefore(spans.get(to).start()); to++) {
            start = Key.min(start, spans.get(to).start());
            end = Key.max(end, spans.get(to).end());
        }
        if (from == to) {
            spans.add(from, span);
        } else {
            spans.set(from, new Span(start, end));
            spans.subList(from + 1, to).clear();
        }
    }

    public void remove(Span span) {
        int from = firstEndingAfter(span.start());
        int to = from;
        while (to < spans.size() && spans.get(to).start().isBefore(span.end())) {
            to++;
        }
        if (from == to || span.isEmpty()) {
            return;
        }
        Span before = new Span(spans.get(from).start(), span.start());
        Span after = new Span(span.end(), spans.get(to - 1).end());
        spans.subList(from, to).clear();
        add(before);
        add(after);
    }

    public boolean contains(Key key) {
        return !firstAbsent(key).equals(key);
    }

    public boolean overlaps(Span span) {
        int at = firstEndingAfter(span.start());
        return at < spans.size() && spans.get(at).overlaps(span);
    }

    /** Whether every key of the span is in the set. */
    public boolean covers(Span span) {
        return !firstAbsent(span.start()).isBefore(span.end());
    }

    /** The first key from this one on that is not in the set. */
    public Key firstAbsent(Key key) {
        int at = firstEndingAfter(key);
        return at < spans.size() && spans.get(at).contains(key) ? spans.get(at).end() : key;
    }

    public boolean isEmpty() {
        return spans.isEmpty();
    }

    public void clear() {
        spans.clear();
    }

    /** A copy, in order. */
    public List<Span> spans() {
        return List.copyOf(spans);
    }

    private int firstEndingAfter(Key key) {
        int low = 0;
        int high = spans.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (key.isBefore(spans.get(middle).end())) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    @Override
    public String toString() {
        return spans.toString();
    }
}

package dev.meander.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await their replies, by number, by link and by deadline. A failure holds up thousands, so none is ever
 * searched for. But most are answered within a millisecond, so a call is sorted by its deadline only once it has met a sweep.
 */
final class CallTable<C extends CallTable.Entry<C>> {
    /** One call. It is a link in the table's chains. */
    abstract static class Entry<C extends Entry<C>> {
        final Line<C> line;
        final long deadlineNanos;
        long id;

        @Nullable
        C nextInSlot;

        @Nullable
        C earlier;

        @Nullable
        C later;

        Entry(Line<C> line, long deadlineNanos) {
            this.line = line;
            this.deadlineNanos = deadlineNanos;
        }
    }

    /** The calls of one link. */
    static final class Line<C extends Entry<C>> {
        private @Nullable C last;

        /** A copy, oldest first. */
        List<C> calls() {
            List<C> calls = new ArrayList<>();
            for (C call = last; call != null; call = call.earlier) {
                calls.add(call);
            }
            calls.sort(Comparator.comparingLong(call -> call.id));
            return calls;
        }
    }

    private final NavigableSet<C> byDeadline = new TreeSet<>(
            Comparator.<C>comparingLong(call -> call.deadlineNanos).thenComparingLong(call -> call.id));

    private @Nullable Object[] slots = new Object[16];
    private int size;
    private long lastId;
    private long lastSweptId;

    long nextId() {
        return lastId + 1;
    }

    /** Gives it its number. */
    void add(C call) {
        call.id = ++lastId;
        if (++size > slots.length) {
            grow();
        }
        chain(call);
        call.earlier = call.line.last;
        if (call.earlier != null) {
            call.earlier.later = call;
        }
        call.line.last = call;
    }

    @Nullable
    C remove(long id) {
        C before = null;
        C call = first(id);
        for (; call != null && call.id != id; call = call.nextInSlot) {
            before = call;
        }
        if (call == null) {
            return null;
        }
        if (before == null) {
            slots[slot(id)] = call.nextInSlot;
        } else {
            before.nextInSlot = call.nextInSlot;
        }
        if (call.earlier != null) {
            call.earlier.later = call.later;
        }
        if (call.later == null) {
            call.line.last = call.earlier;
        } else {
            call.later.earlier = call.earlier;
        }
        // A dead call in the old generation would keep its neighbours alive, and they theirs.
        call.nextInSlot = null;
        call.earlier = null;
        call.later = null;
        if (id <= lastSweptId) {
            byDeadline.remove(call);
        }
        size--;
        return call;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** The calls whose deadlines have passed, oldest first. They stay in the table. */
    List<C> sweep(long nowNanos) {
        while (lastSweptId < lastId) {
            for (C call = first(++lastSweptId); call != null; call = call.nextInSlot) {
                if (call.id == lastSweptId) {
                    byDeadline.add(call);
                }
            }
        }
        List<C> late = new ArrayList<>();
        for (C call : byDeadline) {
            if (call.deadlineNanos > nowNanos) {
                break;
            }
            late.add(call);
        }
        late.sort(Comparator.comparingLong(call -> call.id));
        return late;
    }

    private void grow() {
        @Nullable Object[] old = slots;
        slots = new Object[2 * old.length];
        for (Object first : old) {
            for (C call = cast(first); call != null; ) {
                C next = call.nextInSlot;
                chain(call);
                call = next;
            }
        }
    }

    private void chain(C call) {
        call.nextInSlot = first(call.id);
        slots[slot(call.id)] = call;
    }

    private @Nullable C first(long id) {
        return cast(slots[slot(id)]);
    }

    private int slot(long id) {
        return (int) id & (slots.length - 1);
    }

    @SuppressWarnings("unchecked") // only calls are put in the slots
    private @Nullable C cast(@Nullable Object call) {
        return (C) call;
    }
}

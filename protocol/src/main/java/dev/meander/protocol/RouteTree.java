package dev.meander.protocol;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B-tree of routes by their first keys. A change copies one path, so readers on other threads need no lock.
 * Nodes split but never merge, and go once they are empty.
 */
final class RouteTree {
    static final RouteTree EMPTY = new RouteTree(new long[0], new Object[0]);

    private static final int MAX_CHILDREN = 32;

    /** The cell and the hash of each child's first key, so that a search follows no pointer within a node. */
    private final long[] starts;

    /** All routes, or all trees. */
    private final Object[] children;

    private RouteTree(long[] starts, Object[] children) {
        this.starts = starts;
        this.children = children;
    }

    @Nullable
    Route containing(Key key) {
        Object found = this;
        while (found instanceof RouteTree node) {
            int index = node.floor(key);
            if (index < 0) {
                return null;
            }
            found = node.children[index];
        }
        Route route = (Route) found;
        return key.isBefore(route.span().end()) ? route : null;
    }

    List<Route> overlapping(Span span, int most) {
        List<Route> found = new ArrayList<>();
        collect(span, most, found);
        return found;
    }

    /** No route here may have its first key, but for one that it is to replace. */
    RouteTree with(Route route) {
        Object[] parts = put(route);
        return parts.length == 1 ? (RouteTree) parts[0] : EMPTY.splice(0, 0, parts);
    }

    /** The route must be here. */
    RouteTree without(Route route) {
        int index = floor(route.span().start());
        RouteTree rest = children[index] instanceof RouteTree child ? child.without(route) : EMPTY;
        return rest.children.length == 0 ? splice(index, index + 1) : splice(index, index + 1, rest);
    }

    private void collect(Span span, int most, List<Route> found) {
        for (int i = Math.max(0, floor(span.start()));
                i < children.length && found.size() < most && compare(i, span.end()) < 0;
                i++) {
            if (children[i] instanceof RouteTree child) {
                child.collect(span, most, found);
            } else if (compare(i, span.start()) >= 0
                    || ((Route) children[i]).span().overlaps(span)) {
                found.add((Route) children[i]);
            }
        }
    }

    /** This node with the route in it, or its two halves. */
    private Object[] put(Route route) {
        Key start = route.span().start();
        int floor = floor(start);
        int index = Math.max(0, floor);
        RouteTree whole;
        if (children.length > 0 && children[index] instanceof RouteTree child) {
            whole = splice(index, index + 1, child.put(route));
        } else {
            whole = splice(floor >= 0 && compare(floor, start) == 0 ? floor : floor + 1, floor + 1, route);
        }
        int size = whole.children.length;
        return size <= MAX_CHILDREN
                ? new Object[] {whole}
                : new Object[] {whole.splice(size / 2, size), whole.splice(0, size / 2)};
    }

    /** With these in place of the children from {@code from} up to {@code to}. */
    private RouteTree splice(int from, int to, Object... added) {
        int tail = children.length - to;
        int size = from + added.length + tail;
        RouteTree node = new RouteTree(Arrays.copyOf(starts, 2 * size), Arrays.copyOf(children, size));
        System.arraycopy(starts, 2 * to, node.starts, 2 * (size - tail), 2 * tail);
        System.arraycopy(children, to, node.children, size - tail, tail);
        for (int i = from; i < size - tail; i++) {
            Object child = added[i - from];
            Key start = child instanceof RouteTree tree
                    ? new Key(tree.starts[0], tree.starts[1])
                    : ((Route) child).span().start();
            node.children[i] = child;
            node.starts[2 * i] = start.cell();
            node.starts[2 * i + 1] = start.hash();
        }
        return node;
    }

    /** The last child that starts at or before the key, or -1. */
    private int floor(Key key) {
        int low = 0;
        int high = children.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    private int compare(int child, Key key) {
        long cell = starts[2 * child];
        return cell != key.cell() ? Long.compare(cell, key.cell()) : Long.compare(starts[2 * child + 1], key.hash());
    }
}

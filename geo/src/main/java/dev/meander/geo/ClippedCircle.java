package dev.meander.geo;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a circle that lies in a box, polygon or corridor. The centre need not. */
public record ClippedCircle(Circle circle, Area shape) implements Vicinity {
    @Override
    public ClippedCircle withRadius(double meters) {
        return new ClippedCircle(circle.withRadius(meters), shape);
    }

    @Override
    public boolean contains(double lat, double lon) {
        return circle.contains(lat, lon) && shape.contains(lat, lon);
    }

    @Override
    public List<Span> covering() {
        List<Span> both = new ArrayList<>();
        for (Span span : shape.covering()) {
            for (Span near : circle.covering()) {
                if (near.overlaps(span)) {
                    both.add(near.intersect(span));
                }
            }
        }
        return both;
    }

    @Override
    public List<Span> quickCovering(Function<Key, @Nullable Span> rangeOf) {
        return isAllOfShape() ? shape.quickCovering(rangeOf) : covering();
    }

    /** Whether the circle serves only to measure from. */
    public boolean isAllOfShape() {
        return circle.radiusMeters() >= Geo.MAX_DISTANCE_METERS;
    }

    @Override
    public boolean meets(Span span) {
        if (isAllOfShape()) {
            return shape.meets(span);
        }
        for (Span covered : covering()) {
            if (covered.overlaps(span)
                    && circle.meets(covered.intersect(span))
                    && shape.meets(covered.intersect(span))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        return circle + " in " + shape;
    }
}

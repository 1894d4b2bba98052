package dev.meander.geo;

import java.util.ArrayList;
import java.util.List;

/** The part of a circle that lies in a box or polygon. The centre need not. */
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
    public boolean meets(Span span) {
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

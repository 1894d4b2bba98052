package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import org.jspecify.annotations.Nullable;

/**
 * Hands one search each part of the ground once, however the spans that it wants overlap. A range that gains its
 * lease after any of its keys has been passed over is left out.
 */
final class Survey {
    private final Ground ground;
    /** Parts handed out, and keys known to be in no part. */
    private final SpanSet known = new SpanSet();

    Survey(Ground ground) {
        this.ground = ground;
    }

    /** The first part that overlaps the span and has not been handed out. */
    Ground.@Nullable Part next(Span wanted) {
        while (true) {
            Key from = known.firstAbsent(wanted.start());
            if (!from.isBefore(wanted.end())) {
                return null;
            }
            Ground.Part part = ground.ceiling(from, wanted.end());
            if (part == null) {
                known.add(wanted);
                return null;
            }
            boolean fresh = !known.overlaps(part.span());
            known.add(new Span(Key.min(from, part.span().start()), part.span().end()));
            if (fresh) {
                return part;
            }
        }
    }

    /** See {@link Ground#mayHold}. */
    boolean mayHold(Span absent, Area wanted) {
        return ground.mayHold(absent, wanted);
    }

    /** See {@link Ground#stoppedAt}. */
    void stoppedAt(Span absent, Area wanted) {
        ground.stoppedAt(absent, wanted);
    }
}

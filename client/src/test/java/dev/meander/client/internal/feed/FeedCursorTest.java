package dev.meander.client.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.wire.FeedPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
    private static final FeedSpec ALL = new FeedSpec(List.of(), null, Span.HOMES);
    private static final FeedSpec AREA = new FeedSpec(List.of(), new Circle(1, 2, 3), Span.HOMES);

    @Test
    void anAreaNeverTakesTheLastRecordOfAllGroundForItsOwn() {
        FeedPosition.Builder wide = FeedCursor.of(ALL).setTime(9).setLastRecord(8);
        FeedPosition.Builder narrowed = asArea(wide);
        assertThat(narrowed.getLastRecord()).isZero();
        assertThat(asArea(narrowed.setLastRecord(7)).getLastRecord()).isEqualTo(7);

        // As 0.5.0 narrows it.
        assertThat(asArea(wide.setOfAllGround(true).setArea(narrowed.getArea())).getLastRecord())
                .isZero();
    }

    private static FeedPosition.Builder asArea(FeedPosition.Builder position) {
        return FeedCursor.parse(FeedCursor.text(position.build()), AREA);
    }
}

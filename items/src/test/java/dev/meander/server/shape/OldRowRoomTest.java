package dev.meander.server.shape;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldRowRoomTest {
    private static final int LARGE = 1 << 20;

    private final OldRowRoom room = new OldRowRoom(LARGE);
    private final List<Integer> entered = new ArrayList<>();
    private boolean leads = true;

    @Test
    void largeRowsTakeTurnsAndHoldUpNoSmallOne() {
        OldRowRoom.Place first = room.placeFor(LARGE, () -> true);
        assertThat(first.tryEnter()).isTrue();
        await(1);
        await(2);
        assertThat(room.placeFor(100, () -> true).tryEnter()).isTrue();

        first.leave();
        assertThat(entered).containsExactly(1);
    }

    @Test
    void theRoomOfALeaderThatHasEndedIsFreed() {
        assertThat(room.placeFor(LARGE, () -> leads).tryEnter()).isTrue();
        await(1);

        leads = false;
        room.tick();
        assertThat(entered).containsExactly(1);
    }

    private void await(int number) {
        OldRowRoom.Place place = room.placeFor(LARGE, () -> true);
        assertThat(place.tryEnter()).isFalse();
        place.await(() -> entered.add(number));
    }
}

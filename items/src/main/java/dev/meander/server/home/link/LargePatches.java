package dev.meander.server.home.link;

import dev.meander.geo.Key;
import dev.meander.server.home.admission.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Paces the patches of large items by their bytes, since a few bytes of patch have the ground store a whole item. They have
 * one window between them, as such items fill many ranges on the same disks. A range that is down has none of its room.
 */
public final class LargePatches {
    private record Patch(Window.Turn turn, List<Key> ground) {}

    private final Window window;
    private final Predicate<Key> isDown;
    private final List<Patch> patches = new ArrayList<>();

    LargePatches(Window window, Predicate<Key> isDown) {
        this.window = window;
        this.isDown = isDown;
    }

    /** The patch needs the ranges of these keys. */
    public void enter(Window.Turn turn, int itemBytes, List<Key> ground) {
        patches.add(new Patch(turn, ground));
        window.enter(turn, itemBytes);
    }

    void tick() {
        patches.removeIf(patch -> patch.turn.hasEnded());
        for (Patch patch : patches) {
            if (patch.ground.stream().anyMatch(isDown)) {
                patch.turn.lighten();
            }
        }
        window.proceed();
    }
}

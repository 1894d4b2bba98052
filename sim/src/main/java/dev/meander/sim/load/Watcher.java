package dev.meander.sim.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.meander.client.ErrorCode;
import dev.meander.client.Fences;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.geo.Position;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Watching;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The caller of a watch. Now and then it reads late, or breaks off in the middle of a page and resumes through any client. */
public final class Watcher {
    public final Watching given;

    private final World world;
    private final History history;
    private final List<SimClient> clients;
    private final Watch watch;
    private @Nullable String cursor;
    private @Nullable MeanderException lastError;
    private @Nullable Call call;
    private boolean stopped;

    public Watcher(World world, History history, List<SimClient> clients, Watching.Terms terms) {
        this.world = world;
        this.history = history;
        this.clients = clients;
        this.given = history.watch(terms);
        this.watch = terms.fences().isEmpty()
                ? Watch.of(SimClient.toSearch(terms.search()))
                : Watch.of(toFences(terms.fences()), terms.search().layers());
    }

    /**
     * Reads until it is stopped, or its cursor expires.
     *
     * @param current whether the ready of a resumed watch must follow all that was acknowledged. A paused machine may give it sooner.
     * @param quitting the chance of breaking off after each event
     */
    public void follow(boolean current, double quitting) {
        if (!stopped && !hasExpired()) {
            call = new Call(
                    current,
                    quitting,
                    () -> world.after(world.between(World.MILLIS, 2 * World.SECONDS), () -> follow(current, quitting)));
        }
    }

    public void stop() {
        stopped = true;
        if (call != null) {
            call.end();
        }
    }

    /** Resumes, and runs the world until it is ready or fails. Returns that failure. Not for use inside an event. */
    public @Nullable MeanderException catchUp() {
        stop();
        Call last = new Call(true, 0, () -> {});
        call = last;
        if (!world.runUntil(() -> last.ready || last.ended, 120 * World.SECONDS)) {
            throw new Violation("liveness", given + " never became ready");
        }
        last.end();
        return lastError;
    }

    public @Nullable MeanderException lastError() {
        return lastError;
    }

    public boolean hasExpired() {
        return lastError != null && lastError.code() == ErrorCode.CURSOR_EXPIRED;
    }

    private static Fences toFences(List<Area> areas) {
        Fences.Builder fences = Fences.builder();
        for (int i = 0; i < areas.size(); i++) {
            switch (areas.get(i)) {
                case Area.Circle(Point centre, double meters) ->
                    fences.circle("" + i, centre.lat(), centre.lon(), meters);
                case Area.Triangle(Point a, Point b, Point c) ->
                    fences.polygons(
                            "" + i,
                            List.of(List.of(
                                    Lists.transform(List.of(a, b, c), at -> new Position(at.lat(), at.lon())))));
                case Area other -> throw new IllegalArgumentException(other + " cannot be a fence");
            }
        }
        return fences.build();
    }

    private final class Call {
        final SimClient client = world.pick(clients);
        final long began = world.now();
        final boolean resumed = cursor != null;
        final boolean current;
        final double quitting;
        final Runnable onEnd;

        @Nullable
        Pages<WatchPage> pages;

        boolean ready;
        boolean ended;

        Call(boolean current, double quitting, Runnable onEnd) {
            this.current = current;
            this.quitting = quitting;
            this.onEnd = onEnd;
            client.loop.at(world.now(), this::read);
        }

        void read() {
            if (ended) {
                return;
            }
            pages = pages != null ? pages : client.client.watch(cursor == null ? watch : watch.after(cursor));
            client.await(pages.next(), (page, error) -> {
                if (!ended) {
                    world.trace(() -> given + " gets " + page + " " + error);
                    lastError = error;
                    if (error == null) {
                        take(requireNonNull(page).orElseThrow());
                    } else {
                        failed(error);
                    }
                }
            });
        }

        void take(WatchPage page) {
            for (WatchEvent event : page.events()) {
                world.count("watch." + (event.fence() == null ? "" : "fence-")
                        + event.type().label());
                cursor = event.cursor();
                if (event.type() != WatchEvent.Type.READY) {
                    given.add(event, resumed);
                } else if (current || !given.hasBeenReady()) {
                    ready = true;
                    Read shown = given.ready(began, world.now());
                    if (given.terms.fences().isEmpty()) {
                        history.add(shown);
                    }
                }
                if (world.chance(quitting)) {
                    world.count(given.hasBeenReady() ? "watch.resumed" : "watch.resumed-while-listing");
                    end();
                    return;
                }
            }
            cursor = page.cursor();
            client.loop.at(
                    world.now() + (world.chance(quitting) ? world.between(1, 3 * World.SECONDS) : 0), this::read);
        }

        void failed(MeanderException error) {
            world.count(hasExpired() ? "watch.expired" : "watch.failed");
            if (!hasExpired()) {
                client.failed(error);
            }
            end();
        }

        void end() {
            if (!ended) {
                ended = true;
                if (pages != null) {
                    client.loop.at(world.now(), pages::close);
                }
                onEnd.run();
            }
        }
    }
}

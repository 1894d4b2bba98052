package dev.meander.server.home.write;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.link.Inspector;
import dev.meander.server.shape.OldRowRoom;
import dev.meander.server.shape.Spread;
import dev.meander.server.shape.TilingQueue;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.StepReply;
import dev.meander.wire.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one leader of a home does for shapes, and for conditions on them: see the package {@code shape}. Nothing here calls back once
 * that leader has ended.
 */
final class ShapeWrites {
    /** Of one change. A country over 5,000 ranges takes 80 round trips. */
    private static final int MAX_STEPS_UNDER_WAY = 64;

    private final GroundCaller ground;
    private final ClusterMap map;
    private final TilingQueue tilings;
    private final BooleanSupplier isCurrent;
    private final Consumer<Runnable> confirmLead;

    /** @param confirmLead runs its task once the leader knows that it has led since the call */
    ShapeWrites(
            GroundCaller ground,
            ClusterMap map,
            TilingQueue tilings,
            BooleanSupplier isCurrent,
            Consumer<Runnable> confirmLead) {
        this.ground = ground;
        this.map = map;
        this.tilings = tilings;
        this.isCurrent = isCurrent;
        this.confirmLead = confirmLead;
    }

    static boolean hasZones(Write write) {
        return write.getInsideCount() > 0 || write.getOutsideCount() > 0;
    }

    /**
     * Refuses an outline that is no polygon, and then does as {@link GroundCaller#check}, for every range that it may reach. A restore
     * or a mirror copies what has been saved, even if a server of 0.7.0 did that unchecked.
     */
    void checkCover(Write write, BooleanSupplier isWaiting, Consumer<@Nullable Failure> verdict) {
        ByteString value = write.getValue();
        ByteString outline = value.substring(value.size() - Outlines.length(write.getAttributes()));
        if (outline.isEmpty()) {
            verdict.accept(null);
        } else if (write.getRestore() != 0) {
            checkGround(outline, verdict);
        } else {
            tilings.check(outline, () -> isCurrent.getAsBoolean() && isWaiting.getAsBoolean(), fault -> {
                if (fault != null) {
                    verdict.accept(Wire.failure(Failure.Code.INVALID, fault));
                } else if (isCurrent.getAsBoolean()) {
                    checkGround(outline, verdict);
                }
            });
        }
    }

    private void checkGround(ByteString outline, Consumer<@Nullable Failure> verdict) {
        Tiling cover = Geometry.decode(outline.toByteArray()).cover();
        List<Key> keys = new ArrayList<>();
        for (long leaf = cover.firstLeaf(0); leaf < Key.FIRST_HOME.cell(); ) {
            Key key = new Key(leaf, 0);
            keys.add(key);
            ClusterMap.Route route = map.route(key);
            Key end = route == null ? Span.GROUND.end() : route.span().end();
            leaf = cover.firstLeaf(Math.max(leaf + 1, end.cell()));
        }
        int[] awaited = {keys.size()};
        for (int i = 0; i < keys.size() && awaited[0] > 0; i++) {
            ground.check(keys.get(i), null, refusal -> {
                if (awaited[0] > 0 && (refusal != null || awaited[0] == 1)) {
                    awaited[0] = 0;
                    verdict.accept(refusal);
                } else {
                    awaited[0]--;
                }
            });
        }
    }

    /**
     * Judges the write's {@code inside} and {@code outside}. The verdict is null if they hold, and a conflict if they do not.
     *
     * @param origin the item's cell, where its position is read if the write keeps that
     */
    void judge(
            ItemName name, Write write, long origin, BooleanSupplier isWaiting, Consumer<@Nullable Failure> verdict) {
        if (!write.getPatch().getKeepPosition()) {
            look(name, write, write.getLat(), write.getLon(), isWaiting, verdict);
            return;
        }
        showRow(name, origin, false, isWaiting, row -> {
            if (row == null) {
                // A drop has taken the item, which the home will see too.
                verdict.accept(null);
            } else {
                look(name, write, Rows.lat(row, 0), Rows.lon(row, 0), isWaiting, verdict);
            }
        });
    }

    private void look(
            ItemName name,
            Write write,
            double lat,
            double lon,
            BooleanSupplier isWaiting,
            Consumer<@Nullable Failure> verdict) {
        ShapeStep.Look.Builder look = ShapeStep.Look.newBuilder()
                .setLat(lat)
                .setLon(lon)
                .addAllInside(write.getInsideList())
                .addAllOutside(write.getOutsideList());
        long leaf = Geo.cell(lat, lon);
        Change step = Spread.step(name, 0, leaf, ShapeStep.newBuilder().setLook(look));
        send(new Key(leaf, 0), step, isWaiting, reply -> verdict.accept(verdictOf(reply)));
    }

    private static @Nullable Failure verdictOf(ShapeReply reply) {
        if (!reply.getUnready().isEmpty()) {
            return Wire.failure(Failure.Code.UNAVAILABLE, reply.getUnready());
        }
        String why = "the position is in " + (reply.getZonesCount() > 0 ? "a" : "no") + " shape of layer "
                + reply.getUnmetLayer() + (reply.getZonesCount() > 0 ? ", such as " + reply.getZones(0) : "");
        return reply.getUnmetLayer().isEmpty()
                ? null
                : Wire.failure(Failure.Code.CONFLICT, Wire.ZONES, why).toBuilder()
                        .addAllZones(reply.getZonesList())
                        .build();
    }

    /** Puts the pieces of a logged change in place, and removes those of the row that it replaces. */
    void spread(ChangeRecord change, Runnable done) {
        if (change.isFresh() && !change.isPatch()) {
            spread(change, null, done);
            return;
        }
        showOld(change, old -> {
            OldRowRoom.Place place = tilings.oldRows.placeFor(old == null ? 0 : old.length, isCurrent);
            Runnable leave = () -> {
                place.leave();
                done.run();
            };
            if (place.tryEnter()) {
                spread(change, old, leave);
            } else {
                place.await(() -> showOld(change, again -> spread(change, again, leave)));
            }
        });
    }

    /** Gives the row that the change replaces, if the ground still has it. */
    private void showOld(ChangeRecord change, Consumer<byte @Nullable []> then) {
        showRow(
                change.name(),
                change.hasOrigin() ? change.origin() : change.cell(),
                true,
                isCurrent,
                row -> then.accept(row != null && Rows.version(row, 0) < change.version() ? row : null));
    }

    private void spread(ChangeRecord change, byte @Nullable [] old, Runnable done) {
        // Without its old row, a patch has been spread and taken before.
        ChangeRecord whole = !change.isPatch() ? change : old == null ? null : change.appliedTo(old);
        byte[] row = whole != null && whole.hasOutline() ? whole.row() : null;
        Geometry former = old == null ? null : Outlines.geometry(old);
        Runnable removeOld = () -> {
            if (former == null) {
                done.run();
            } else {
                new Run(Spread.tombstones(change.name(), change.version(), former), done).proceed();
            }
        };
        if (row == null) {
            removeOld.run();
            return;
        }
        tilings.tile(row, isCurrent, tiling -> {
            if (tiling == null) {
                removeOld.run();
            } else {
                new Run(Spread.pieces(change.name(), row, tiling), removeOld).proceed();
            }
        });
    }

    private void showRow(
            ItemName name, long cell, boolean withValue, BooleanSupplier isWaiting, Consumer<byte @Nullable []> then) {
        send(
                name.groundKey(cell),
                Spread.step(name, 0, cell, ShapeStep.newBuilder().setShowRow(withValue)),
                isWaiting,
                reply -> then.accept(
                        reply.getRow().isEmpty() ? null : reply.getRow().toByteArray()));
    }

    private void send(Key key, Change step, BooleanSupplier isWaiting, Consumer<ShapeReply> then) {
        ground.send(key, ChangeRecord.of(step), new Inspector() {
            @Override
            public boolean isWaiting() {
                return isWaiting.getAsBoolean();
            }

            @Override
            public void stepped(StepReply.Result result, long floor) {
                then.accept(ShapeReply.getDefaultInstance());
            }

            @Override
            public void shown(ByteString attributes) {
                then.accept(Spread.reply(attributes));
            }
        });
    }

    /** Takes one {@link Spread} to all its ranges. */
    private final class Run {
        private final Spread spread;
        private final Runnable done;
        private int underWay;

        Run(Spread spread, Runnable done) {
            this.spread = spread;
            this.done = done;
        }

        void proceed() {
            while (isCurrent.getAsBoolean() && underWay < MAX_STEPS_UNDER_WAY) {
                Spread.Step step = spread.next(map);
                if (step == null) {
                    if (underWay == 0) {
                        done.run();
                    }
                    return;
                }
                underWay++;
                send(step.key(), step.change(), isCurrent, reply -> {
                    if (reply.getTicket() == 0) {
                        answered(step, reply);
                    } else {
                        confirmLead.accept(() -> answered(step, reply));
                    }
                });
            }
        }

        private void answered(Spread.Step step, ShapeReply reply) {
            underWay--;
            spread.back(step, reply);
            proceed();
        }
    }
}

package dev.meander.server.ground;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.server.shape.RangeShapes;
import dev.meander.storage.Changes;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import org.jspecify.annotations.Nullable;

/** How a range takes one of the steps that its {@link RangeShapes} {@linkplain RangeShapes#concerns are concerned with}. */
record ShapeSteps(RangeShapes shapes, StepRows rows, RestoreFence fence) {
    /** For an item's own step: whether it must wait until its home has spread the change. */
    boolean refuses(ChangeRecord step) {
        if (step.isCheck()) {
            return false;
        }
        if (step.isSpread()) {
            if (step.hasOutline()) {
                shapes.addLayer(step.name().layer());
            }
            return false;
        }
        return step.hasOutline()
                || (!step.isFresh() && step.arrives() && replacesShapeAt(step.cell(), step))
                || (step.hasOrigin() && replacesShapeAt(step.origin(), step));
    }

    private boolean replacesShapeAt(long cell, ChangeRecord step) {
        byte[] row = rows.owns(step, cell) ? rows.at(step, cell) : null;
        return row != null && Rows.version(row, 0) < step.version() && Outlines.length(row) != 0;
    }

    static ShapeStep actionOf(ChangeRecord step) {
        try {
            return ShapeStep.parseFrom(step.conditions());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a shape's step is malformed", e);
        }
    }

    /** Null if it is another range's. {@code floor} and {@code mark} are as in {@link RangeShapes#put}. */
    @Nullable
    ShapeReply take(ChangeRecord step, ShapeStep action, long floor, long mark, Changes changes) {
        if (!action.hasRebuild()
                && !rows.span().contains(new Key(step.cell(), action.hasShowRow() ? step.hash() : 0))) {
            return null;
        }
        return switch (action.getActionCase()) {
            case PUT -> shapes.put(action, rows.span(), floor, mark, step.isSpread(), changes);
            case LOOK -> shapes.look(action.getLook(), fence);
            case SHOW_ROW -> show(rows.at(step, step.cell()), action.getShowRow());
            case REBUILD -> {
                shapes.rebuild(action.getRebuild(), step.version(), changes);
                yield ShapeReply.getDefaultInstance();
            }
            case ACTION_NOT_SET -> throw new IllegalStateException("a shape's step is of a later release");
        };
    }

    private static ShapeReply show(byte @Nullable [] row, boolean withValue) {
        return row == null
                ? ShapeReply.getDefaultInstance()
                : ShapeReply.newBuilder()
                        .setRow(UnsafeByteOperations.unsafeWrap(withValue ? row : Outlines.withoutValue(row)))
                        .build();
    }
}

package dev.meander.protocol;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.Change;
import dev.meander.wire.StepRequest;
import dev.meander.wire.StepRequestOrBuilder;
import java.util.ArrayList;
import java.util.List;

/** The steps of a request or an entry: {@link ChangeRecord}s back to back or, up to cluster version 4, {@link Change}s. */
public final class ChangeRecords {
    private ChangeRecords() {}

    public static boolean isEmpty(StepRequestOrBuilder request) {
        return request.getRecords().isEmpty() && request.getBundle().isEmpty() && request.getStepsCount() == 0;
    }

    /**
     * They share the request's bytes.
     *
     * @throws IllegalArgumentException if one cannot be read
     */
    public static List<ChangeRecord> of(StepRequestOrBuilder request) {
        List<ChangeRecord> steps = new ArrayList<>();
        for (int i = 0; i < request.getStepsCount(); i++) {
            steps.add(ChangeRecord.of(request.getSteps(i)));
        }
        Backing records = Backing.of(request.getRecords());
        read(records.array(), records.from(), records.to(), steps);
        return steps;
    }

    static void read(byte[] bytes, int from, int to, List<ChangeRecord> steps) {
        for (int at = from; at < to; ) {
            ChangeRecord step = ChangeRecord.at(bytes, at, to);
            steps.add(step);
            at = step.end();
        }
    }

    public static int size(List<ChangeRecord> steps) {
        int size = 0;
        for (int i = 0; i < steps.size(); i++) {
            size += steps.get(i).size();
        }
        return size;
    }

    /** Returns where they end. */
    static int copy(List<ChangeRecord> steps, byte[] target, int from) {
        int at = from;
        for (int i = 0; i < steps.size(); at += steps.get(i++).size()) {
            steps.get(i).copyTo(target, at);
        }
        return at;
    }

    /** The same as messages. */
    public static List<Change> toWire(StepRequestOrBuilder request) {
        return request.getRecords().isEmpty()
                ? request.getStepsList()
                : of(request).stream().map(ChangeRecord::toWire).toList();
    }

    /** Gives a request its steps. */
    public static StepRequest.Builder put(StepRequest.Builder request, List<ChangeRecord> steps) {
        byte[] records = new byte[size(steps)];
        copy(steps, records, 0);
        return request.setRecords(UnsafeByteOperations.unsafeWrap(records));
    }

    /** With a step for each item in the place of every packed one. The same list if none is. */
    public static List<ChangeRecord> unpack(List<ChangeRecord> steps) {
        int more = 0;
        for (int i = 0; i < steps.size(); i++) {
            more += steps.get(i).itemCount();
        }
        if (more == 0) {
            return steps;
        }
        List<ChangeRecord> unpacked = new ArrayList<>(steps.size() + more);
        for (ChangeRecord step : steps) {
            if (step.itemCount() == 0) {
                unpacked.add(step);
                continue;
            }
            long version = step.version();
            for (PackedItems item = new PackedItems(step.attributes()); item.next(); ) {
                unpacked.add(item.arrival(version++));
            }
        }
        return unpacked;
    }
}

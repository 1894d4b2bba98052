package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Makes and tests the <em>guard</em> of a step: the indexed fields that its change sets, laid out as the {@link Attributes} of a patch. The
 * ground takes the step only if that patch would leave the old row as it is.
 */
public final class IndexGuard {
    /** For each field, the entry that takes it away. */
    private final List<byte[]> removals;

    /** @throws IllegalArgumentException if no field can have one of these names */
    public IndexGuard(Collection<String> fields) {
        this.removals =
                fields.stream().map(field -> Attributes.entry(field, null)).toList();
    }

    /** Empty if the change is a patch that sets none of the fields. */
    public ByteString of(ChangeRecord change) {
        ByteString guard = ByteString.EMPTY;
        byte[] bytes = change.array();
        for (byte[] removal : removals) {
            int at = change.isDeletion() ? -1 : find(removal, 0, bytes, change.attributesAt(), change.end());
            if (at >= 0) {
                guard = guard.concat(UnsafeByteOperations.unsafeWrap(bytes, at, Attributes.next(bytes, at) - at));
            } else if (!change.isPatch()) {
                guard = guard.concat(UnsafeByteOperations.unsafeWrap(removal));
            }
        }
        return guard;
    }

    /** Whether these attributes are as the step's guard says, to the byte. */
    public static boolean holds(ChangeRecord step, byte[] attributes, int from, int to) {
        byte[] guard = step.array();
        for (int at = step.guardAt(); at < step.guardEnd(); at = Attributes.next(guard, at)) {
            int old = find(guard, at, attributes, from, to);
            boolean same = old < 0
                    ? Attributes.isRemoval(guard, at)
                    : Arrays.equals(
                            guard, at, Attributes.next(guard, at), attributes, old, Attributes.next(attributes, old));
            if (!same) {
                return false;
            }
        }
        return true;
    }

    /** Where the attributes have an entry of that one's name, or -1. */
    private static int find(byte[] entry, int entryAt, byte[] attributes, int from, int to) {
        for (int at = from; at < to; at = Attributes.next(attributes, at)) {
            if (Attributes.haveSameName(entry, entryAt, attributes, at)) {
                return at;
            }
        }
        return -1;
    }
}

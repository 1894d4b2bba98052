package dev.meander.protocol;

import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import dev.meander.wire.LeaseClaim;
import dev.meander.wire.Members;
import java.nio.ByteBuffer;
import java.util.List;

/** The leases that a reply rests on, which its client must have confirmed: a {@link LeaseClaim} in arrays. */
public final class Claim {
    public final long endNanos;

    /** Sets of voters, half of each of which must confirm it. A joint configuration is two of them. */
    public final long[][] groups;

    private final long[] tokens;

    /** It keeps the arrays. */
    public Claim(long endNanos, long[][] groups, long[] tokens) {
        this.endNanos = endNanos;
        this.groups = groups;
        this.tokens = tokens;
    }

    public static Claim of(LeaseClaim wire) {
        return new Claim(wire.getEndNanos(), groupsOf(wire.getGroupsList()), Longs.toArray(wire.getTokensList()));
    }

    public static long[][] groupsOf(List<Members> ranges) {
        long[][] groups = new long[ranges.size()][];
        for (int i = 0; i < ranges.size(); i++) {
            groups[i] = voters(ranges.get(i));
            if (ranges.get(i).getOldVotersCount() > 0) {
                groups = ObjectArrays.concat(groups, Longs.toArray(ranges.get(i).getOldVotersList()));
            }
        }
        return groups;
    }

    /** Without the old ones of a joint configuration. */
    public static long[] voters(Members members) {
        long[] voters = new long[members.getVotersCount()];
        for (int i = 0; i < voters.length; i++) {
            voters[i] = members.getVoters(i);
        }
        return voters;
    }

    public boolean hasToken(long token) {
        return Longs.contains(tokens, token);
    }

    public boolean hasVoterOn(long node) {
        for (long[] voters : groups) {
            for (long voter : voters) {
                if (Ids.nodeOf(voter) == node) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether each group of either claim is on the servers of one of the other's. */
    public boolean hasSameServers(Claim other) {
        return hasVotersOf(other) && other.hasVotersOf(this);
    }

    private boolean hasVotersOf(Claim other) {
        for (long[] theirs : other.groups) {
            boolean found = false;
            for (int i = 0; !found && i < groups.length; i++) {
                found = areOnSameServers(groups[i], theirs);
            }
            if (!found) {
                return false;
            }
        }
        return true;
    }

    private static boolean areOnSameServers(long[] voters, long[] others) {
        int shared = 0;
        for (long voter : voters) {
            for (long other : others) {
                shared += Ids.nodeOf(voter) == Ids.nodeOf(other) ? 1 : 0;
            }
        }
        return shared == voters.length && shared == others.length;
    }

    public LeaseClaim toWire() {
        LeaseClaim.Builder wire = LeaseClaim.newBuilder().setEndNanos(endNanos).addAllTokens(Longs.asList(tokens));
        for (long[] voters : groups) {
            wire.addGroups(Members.newBuilder().addAllVoters(Longs.asList(voters)));
        }
        return wire.build();
    }

    /** The end (8 bytes), the tokens, the number of groups (4), and each group. A list is its length (4) and its numbers (8). */
    int bytes() {
        int bytes = Long.BYTES + bytes(tokens) + Integer.BYTES;
        for (long[] voters : groups) {
            bytes += bytes(voters);
        }
        return bytes;
    }

    void write(ByteBuffer out) {
        write(tokens, out.putLong(endNanos));
        out.putInt(groups.length);
        for (long[] voters : groups) {
            write(voters, out);
        }
    }

    static Claim read(ByteBuffer in) {
        long endNanos = in.getLong();
        long[] tokens = readList(in);
        long[][] groups = new long[readLength(in)][];
        for (int i = 0; i < groups.length; i++) {
            groups[i] = readList(in);
        }
        return new Claim(endNanos, groups, tokens);
    }

    /** Of a list whose elements take at least a byte each. */
    static int readLength(ByteBuffer in) {
        int length = in.getInt();
        if (length < 0 || length > in.remaining()) {
            throw new IllegalArgumentException("a list is longer than its flat frame");
        }
        return length;
    }

    private static int bytes(long[] list) {
        return Integer.BYTES + Long.BYTES * list.length;
    }

    private static void write(long[] list, ByteBuffer out) {
        out.putInt(list.length);
        for (long each : list) {
            out.putLong(each);
        }
    }

    private static long[] readList(ByteBuffer in) {
        long[] list = new long[readLength(in)];
        for (int i = 0; i < list.length; i++) {
            list[i] = in.getLong();
        }
        return list;
    }
}

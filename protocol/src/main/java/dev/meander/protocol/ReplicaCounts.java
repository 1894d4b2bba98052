package dev.meander.protocol;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** How many replicas the routes of a map put on each server. It follows each change, so that nobody has to scan the map. */
public final class ReplicaCounts {
    private final Multiset<Long> replicas = HashMultiset.create();
    private final Multiset<Long> itemVoters = HashMultiset.create();

    ReplicaCounts() {}

    /** Learners too. */
    public int on(long node) {
        return replicas.count(node);
    }

    /** The nodes that have a vote in some ground range or home. A view. */
    public Set<Long> itemVoters() {
        return Collections.unmodifiableSet(itemVoters.elementSet());
    }

    void add(RangeDescriptor range, int times) {
        Members members = range.getMembers();
        List<Long> learners = members.getLearnersList();
        boolean items = RangeKind.of(range) != RangeKind.CONTROL;
        for (long replica : Wire.replicas(members)) {
            long node = Ids.nodeOf(replica);
            replicas.setCount(node, replicas.count(node) + times);
            if (items && !learners.contains(replica)) {
                itemVoters.setCount(node, itemVoters.count(node) + times);
            }
        }
    }
}

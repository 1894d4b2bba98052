package dev.meander.server.ground;

import com.google.common.collect.Lists;
import dev.meander.protocol.Link;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.StepBundle;
import dev.meander.server.base.Caller;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Gathers a round's answers to the calls of homes, so that what they say of this server is worked out once for each link. */
public final class StepAnswers {
    /** A home of this server. */
    public interface Local {
        /** {@code server} has only what holds for the server as a whole. */
        void answered(StepAnswer answer, StepReply server);

        void refused(Failure failure);
    }

    /** What leaves on one link. Any of its callers can send it. */
    private record Bundle(Caller caller, List<StepBundle.Answer> answers, List<Replica> ranges) {}

    private record Own(Local home, StepAnswer answer, Replica range) {}

    private final Replicas replicas;
    private final BooleanSupplier allWritable;
    private final Map<Link, Bundle> bundles = new LinkedHashMap<>();
    private List<Own> own = new ArrayList<>();
    private boolean due;

    StepAnswers(Replicas replicas, BooleanSupplier allWritable) {
        this.replicas = replicas;
        this.allWritable = allWritable;
    }

    /** For a call that had a message of its own. */
    StepCall.Reply alone(Consumer<Message.Builder> caller, boolean namesDisks) {
        return new StepCall.Reply() {
            @Override
            public void answer(StepAnswer answer, Replica replica) {
                caller.accept(answer.toMessage(
                        ofServer(namesDisks ? List.of(replica) : List.of()).build()));
            }

            @Override
            public void refuse(Failure failure) {
                caller.accept(Message.newBuilder().setFailure(failure));
            }
        };
    }

    /** For the call of this number in the caller's {@link StepBundle}. */
    StepCall.Reply bundled(Caller caller, long call) {
        return new StepCall.Reply() {
            @Override
            public void answer(StepAnswer answer, Replica replica) {
                if (!StepBundle.fits(answer)) {
                    alone(caller.forCall(call), true).answer(answer, replica);
                    return;
                }
                Bundle bundle = bundles.get(caller.link());
                if (bundle == null) {
                    bundle = new Bundle(caller.forCall(0), new ArrayList<>(), new ArrayList<>());
                    bundles.put(caller.link(), bundle);
                }
                bundle.answers.add(new StepBundle.Answer(call, answer));
                bundle.ranges.add(replica);
                flushSoon();
            }

            @Override
            public void refuse(Failure failure) {
                alone(caller.forCall(call), true).refuse(failure);
            }
        };
    }

    /** The home is told in a task of its own. */
    StepCall.Reply local(Local home) {
        return new StepCall.Reply() {
            @Override
            public void answer(StepAnswer answer, Replica replica) {
                own.add(new Own(home, answer, replica));
                flushSoon();
            }

            @Override
            public void refuse(Failure failure) {
                replicas.beforeFlush(() -> home.refused(failure));
            }
        };
    }

    private void flushSoon() {
        if (!due) {
            due = true;
            replicas.beforeFlush(this::flush);
        }
    }

    private void flush() {
        due = false;
        for (Bundle bundle : bundles.values()) {
            bundle.caller.accept(Message.newBuilder()
                    .setStepReply(ofServer(bundle.ranges).setBundle(StepBundle.ofAnswers(bundle.answers))));
        }
        bundles.clear();
        if (!own.isEmpty()) {
            List<Own> ready = own;
            own = new ArrayList<>();
            StepReply server = ofServer(Lists.transform(ready, Own::range)).build();
            replicas.rollback.hear(server.getDisksList());
            ready.forEach(each -> each.home.answered(each.answer, server));
        }
    }

    private StepReply.Builder ofServer(List<Replica> ranges) {
        List<DiskProgress> disks = new ArrayList<>();
        for (Replica range : ranges) {
            if (!replicas.rollback.addProgressOf(range.raft().members(), disks)) {
                break;
            }
        }
        return StepReply.newBuilder().setAllWritable(allWritable.getAsBoolean()).addAllDisks(disks);
    }
}

package dev.meander.server.recovery;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryRequest;
import java.util.function.Consumer;

/** Has a request that comes again, as it does when its link breaks, share the answer of the one that is under way. */
final class Repeats {
    private final ListMultimap<RecoveryRequest, Consumer<Message.Builder>> waiting = LinkedListMultimap.create();

    /** @param work must answer in any case */
    void once(RecoveryRequest request, Consumer<Message.Builder> reply, Consumer<Consumer<Message.Builder>> work) {
        waiting.put(request, reply);
        if (waiting.get(request).size() == 1) {
            work.accept(answer -> waiting.removeAll(request).forEach(each -> each.accept(answer.clone())));
        }
    }
}

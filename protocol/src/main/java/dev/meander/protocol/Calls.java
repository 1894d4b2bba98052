package dev.meander.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.MessageOrBuilder;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.StepReply;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests and their replies, over one link per address. Every call gets exactly one reply, later, on the loop: the
 * server's, or a failure that is {@code NOT_SENT} or {@code IN_DOUBT} and has no call number. A server of
 * another cluster than the one that a request names does nothing with it, so that request counts as not sent.
 */
public final class Calls {

    private static final long RECONNECT_NANOS = 100_000_000;
    private static final long SILENCE_NANOS = 3_000_000_000L;
    /** Longer than any call, which a link that has been replaced may still have to answer. */
    private static final long LINGER_NANOS = 30_000_000_000L;

    private static final long IDLE_NANOS = 60_000_000_000L;
    private static final int MAX_UNSENT = 4096;

    private final Loop loop;
    private final Network network;
    private final CausalClock causalClock;
    private final Attention attention;
    private final Map<String, Connection> connections = new LinkedHashMap<>();
    private final CallTable<Call> calls = new CallTable<>();

    private final Map<Link, Connection> accepted = new HashMap<>();
    private final Map<Link, String> callers = new HashMap<>();
    private String ownAddress = "";
    private Link.@Nullable Handler requests;
    private Consumer<Link> onClosed = link -> {};
    private Consumer<Message> onNews = message -> {};
    private long cluster;
    private boolean sweeping;
    private IntSupplier version = () -> 0;
    private IntPredicate understands = heard -> true;

    /** Takes the reply to a call as it has come, where any other consumer is given a flat one as a message. */
    public interface FlatReplies extends Consumer<Message> {
        void acceptFlat(FlatReply reply);
    }

    /** Takes the replies to the calls of a {@link StepBundle}, each by its place there. */
    public interface BundleReplies {
        void replied(int call, Message reply);

        /** {@code server} is what the answer's own bundle says of the server as a whole. */
        void answered(int call, StepAnswer answer, StepReply server);
    }

    /** The call at this place, after the bundle's own number. */
    private record Bundled(long bundle, int place, BundleReplies replies) implements Consumer<Message> {
        @Override
        public void accept(Message reply) {
            replies.replied(place, reply);
        }
    }

    private static final class Call extends CallTable.Entry<Call> {
        final Connection connection;
        final long cluster;
        final Consumer<Message> onReply;

        /** A ping's time is there to judge its server by. So it also lasts until this time of the thread's {@link Attention}. */
        long attendedDeadlineNanos = Long.MIN_VALUE;

        Call(Connection connection, long cluster, long deadlineNanos, Consumer<Message> onReply) {
            super(connection.unanswered, deadlineNanos);
            this.connection = connection;
            this.cluster = cluster;
            this.onReply = onReply;
        }

        boolean isForeign(long replyCluster) {
            return cluster != 0 && replyCluster != 0 && replyCluster != cluster;
        }
    }

    public Calls(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        this.causalClock = new CausalClock(loop);
        this.attention = new Attention(loop, this::sweep);
    }

    /** A server's: it goes with its requests to other servers, and follows theirs and their replies. */
    public CausalClock causalClock() {
        return causalClock;
    }

    /**
     * Makes this a server's end, on which each link to another server carries requests both ways. That saves
     * packets, since each direction's data acknowledges the other's. Returns the handler for accepted links.
     */
    public Link.Handler serve(String ownAddress, Link.Handler requests) {
        return serve(ownAddress, requests, link -> {});
    }

    /** {@code onClosed} is given each link, accepted or dialled, once no more requests can come on it. */
    public Link.Handler serve(String ownAddress, Link.Handler requests, Consumer<Link> onClosed) {
        this.onClosed = onClosed;
        this.ownAddress = ownAddress;
        this.requests = requests;
        loop.schedule(IDLE_NANOS, this::closeIdle);
        return new Link.Handler() {
            @Override
            public void received(Link link, Message message) {
                if (!isReadable(link, message)) {
                    return;
                }
                if (isCausal(message)) {
                    followClock(link, message);
                }
                if (!message.getFrom().isEmpty()
                        && message.getCluster() == cluster
                        && link.access() == Link.Access.PEER) {
                    callers.put(link, message.getFrom());
                    adopt(message.getFrom(), link);
                }
                Connection adopted = message.hasQuery() ? null : accepted.get(link);
                (adopted == null ? requests : adopted).received(link, message);
            }

            @Override
            public void receivedFlat(Link link, Flat frame) {
                requests.receivedFlat(link, frame);
            }

            @Override
            public void closed(Link link, String reason) {
                callers.remove(link);
                Connection adopted = accepted.remove(link);
                if (adopted != null) {
                    adopted.closed(link, reason);
                } else {
                    onClosed.accept(link);
                }
            }
        };
    }

    /** The address of the server that has dialled the link, or null if none has said so. */
    public @Nullable String callerOn(Link link) {
        return callers.get(link);
    }

    /** When both servers have dialled, both keep the link of the one with the lower address. */
    private void adopt(String address, Link link) {
        Connection old = connections.get(address);
        boolean dialledHere = old != null && !old.closed && !accepted.containsKey(old.link);
        if (accepted.containsKey(link) || (dialledHere && ownAddress.compareTo(address) <= 0)) {
            return;
        }
        if (old != null && !old.closed) {
            loop.schedule(LINGER_NANOS, old.link::close);
        }
        link.widen();
        Connection connection = new Connection(address, link);
        connections.put(address, connection);
        accepted.put(link, connection);
    }

    /** For a client: adds a listener to what servers of its cluster send unasked. */
    public void onNews(Consumer<Message> onNews) {
        this.onNews = this.onNews.andThen(onNews);
    }

    /** Names the cluster in every later message. */
    public void setCluster(long cluster) {
        this.cluster = cluster;
    }

    /**
     * For a server: puts its cluster version in every later message. Before a message of another server of its cluster
     * is read, {@code understands} is given the version in that, and drops the message by returning false.
     */
    public void setVersion(IntSupplier version, IntPredicate understands) {
        this.version = version;
        this.understands = understands;
    }

    private boolean isReadable(Link link, Message message) {
        return message.getVersion() <= version.getAsInt()
                || cluster == 0
                || message.getCluster() != cluster
                || link.access() != Link.Access.PEER
                || understands.test(message.getVersion());
    }

    private void followClock(Link link, Message message) {
        if (requests != null && cluster != 0 && message.getCluster() == cluster && link.access() == Link.Access.PEER) {
            causalClock.observe(message.getCausalNanos());
        }
    }

    /** The requests that tell of what has become of a write or of a lease, and those whose answers tell the time. */
    private static boolean isCausal(MessageOrBuilder request) {
        return request.hasPeer()
                || request.hasStep()
                || request.hasDropStep()
                || request.hasSnapshot()
                || request.hasControl();
    }

    public long cluster() {
        return cluster;
    }

    public void call(String address, Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        Connection connection = connection(address);
        long id = begin(connection, loop.nanos() + timeoutNanos, request.hasPing(), onReply);
        if (!connection.offer(request.setCall(id))) {
            calls.remove(id);
            String reason = address + ": " + (connection.closed ? connection.reason : "too much is waiting to be sent");
            loop.execute(() ->
                    onReply.accept(Wire.failed(Failure.Code.NOT_SENT, reason).build()));
        }
    }

    /**
     * Makes a plain search, or without a query a ping, and returns the call's number. It builds no message unless the link
     * needs one. See {@link FlatRequest}.
     */
    public long call(
            String address,
            @Nullable QueryRequest query,
            int timeoutMs,
            Origin origin,
            long deadlineNanos,
            FlatReplies onReply) {
        Connection connection = connection(address);
        if (!connection.open || !connection.link.writable() || !connection.link.carriesFlatFrames()) {
            Message.Builder request =
                    new FlatRequest(0, cluster, timeoutMs, origin, query, true).toMessage().toBuilder();
            call(address, request, deadlineNanos - loop.nanos(), onReply);
            return request.getCall();
        }
        long id = begin(connection, deadlineNanos, query == null, onReply);
        connection.used = true;
        new FlatRequest(id, cluster, timeoutMs, origin, query, true).sendOn(connection.link);
        return id;
    }

    /** Makes the calls of the request's {@link StepBundle}. Each gets its one reply, as any other does. */
    public void callTogether(
            String address, Message.Builder request, int count, long timeoutNanos, BundleReplies replies) {
        long bundle = calls.nextId();
        call(address, request, timeoutNanos, refusal -> {
            for (int place = 0; place < count; place++) {
                if (calls.remove(bundle + 1 + place) != null) {
                    replies.replied(place, refusal);
                }
            }
        });
        Connection connection = connection(address);
        long deadlineNanos = loop.nanos() + timeoutNanos;
        for (int place = 0; place < count; place++) {
            begin(connection, deadlineNanos, false, new Bundled(bundle, place, replies));
        }
    }

    /** The call that a reply is for, if it still waits. A bundle can no longer be refused once one of its calls has a reply. */
    private @Nullable Call end(long id) {
        Call call = calls.remove(id);
        if (call != null && call.onReply instanceof Bundled bundled) {
            calls.remove(bundled.bundle);
        }
        return call;
    }

    private long begin(Connection connection, long deadlineNanos, boolean ping, Consumer<Message> onReply) {
        Call call = new Call(connection, cluster, deadlineNanos, onReply);
        if (ping) {
            long now = loop.nanos();
            call.attendedDeadlineNanos = attention.at(now) + deadlineNanos - now;
        }
        calls.add(call);
        if (!sweeping) {
            sweeping = true;
            attention.await(loop.nanos());
        }
        return call.id;
    }

    /** Sends a message that wants no reply and may be lost. False if it was dropped here. */
    public boolean send(String address, Message.Builder message) {
        return connection(address).offer(message);
    }

    /** See {@link Network#resolve}. */
    public void resolve(String address, Consumer<List<String>> then) {
        network.resolve(address, then);
    }

    /** See {@link Link#quietNanos}. */
    public long quietNanos(String address) {
        Connection connection = connections.get(address);
        return connection == null ? Long.MAX_VALUE : connection.link.quietNanos();
    }

    /** Whether the last link to the address has closed. The next call would dial again. */
    public boolean hasClosed(String address) {
        Connection connection = connections.get(address);
        return connection != null && connection.closed;
    }

    /** Closes the link, if there is one; its calls fail. */
    public void disconnect(String address) {
        Connection connection = connections.get(address);
        if (connection != null) {
            connection.link.close();
        }
    }

    /** Closes every link. */
    public void close() {
        connections.values().forEach(connection -> connection.link.close());
    }

    private Connection connection(String address) {
        Connection connection = connections.get(address);
        if (connection == null || (connection.closed && loop.nanos() - connection.heardNanos > RECONNECT_NANOS)) {
            connection = new Connection(address);
            connections.put(address, connection);
        }
        return connection;
    }

    /** Homes call every server that leads some ground, so without this a server would keep a link to all. */
    private void closeIdle() {
        loop.schedule(IDLE_NANOS, this::closeIdle);
        for (Connection connection : List.copyOf(connections.values())) {
            if (!connection.used && loop.nanos() - connection.heardNanos > IDLE_NANOS) {
                connections.remove(connection.address);
                connection.link.close();
            }
            connection.used = false;
        }
    }

    private void sweep() {
        long now = loop.nanos();
        for (Call call : calls.sweep(now)) {
            if (attention.at(now) >= call.attendedDeadlineNanos) {
                fail(call.id, "no reply in time");
            }
        }
        sweeping = !calls.isEmpty();
        if (!sweeping) {
            attention.settle();
        }
    }

    private void fail(long id, String reason) {
        Call call = calls.remove(id);
        if (call == null) {
            return;
        }
        Connection connection = call.connection;
        boolean unsent = connection.unsent.removeIf(message -> message.getCall() == id);
        if (!connection.closed && attention.at(loop.nanos()) - connection.silentSinceNanos > SILENCE_NANOS) {
            // After a partition, a new connection recovers sooner than TCP's backed-off retransmission.
            connection.link.close();
        }
        Failure.Code code = unsent ? Failure.Code.NOT_SENT : Failure.Code.IN_DOUBT;
        call.onReply.accept(
                Wire.failed(code, connection.address + ": " + reason).build());
    }

    private static boolean isServersRequest(Message message) {
        return message.hasHistory()
                || message.hasPeer()
                || message.hasStep()
                || message.hasDrop()
                || message.hasUptime()
                || message.hasDropStep()
                || message.hasSnapshot()
                || message.hasMap()
                || message.hasControl()
                || message.hasRecovery();
    }

    private final class Connection implements Link.Handler {
        final String address;
        final Link link;
        final CallTable.Line<Call> unanswered = new CallTable.Line<>();
        final List<Message> unsent = new ArrayList<>();
        long heardNanos = loop.nanos();

        /** The same by {@link #attention}. */
        long silentSinceNanos = attention.at(heardNanos);

        boolean open;
        boolean introduced;
        boolean used;
        boolean closed;
        String reason = "";

        Connection(String address) {
            this.address = address;
            this.link = network.connect(address, this);
        }

        Connection(String address, Link adopted) {
            this.address = address;
            this.link = adopted;
            this.open = true;
            this.introduced = true;
        }

        boolean offer(Message.Builder next) {
            used = true;
            if (closed || (open ? !link.writable() : unsent.size() >= MAX_UNSENT)) {
                return false;
            }
            if (requests != null && isCausal(next)) {
                next.setCausalNanos(causalClock.now());
            }
            Message message = next.setCluster(cluster)
                    .setVersion(Math.max(next.getVersion(), version.getAsInt()))
                    .setFrom(introduced || cluster == 0 ? "" : ownAddress)
                    .build();
            introduced |= cluster != 0;
            if (open) {
                transmit(message);
            } else {
                unsent.add(copyOf(message));
            }
            return true;
        }

        private void transmit(Message message) {
            FlatRequest flat = requests == null && link.carriesFlatFrames() ? FlatRequest.of(message) : null;
            if (flat == null) {
                link.send(message);
            } else {
                flat.sendOn(link);
            }
        }

        /** As with {@link Link#send}, the message may wrap a buffer that its owner then reuses. */
        private static Message copyOf(Message message) {
            try {
                return Message.parseFrom(message.toByteString());
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void opened(Link link) {
            open = true;
            unsent.forEach(this::transmit);
            unsent.clear();
        }

        @Override
        public void received(Link link, Message message) {
            heard();
            if (!isReadable(link, message)) {
                return;
            }
            followClock(link, message);
            if (requests != null && isServersRequest(message)) {
                requests.received(link, message);
                return;
            }
            if (message.getCall() == 0 && cluster != 0 && message.getCluster() == cluster) {
                if (message.hasStepReply()) {
                    answered(message.getStepReply());
                } else {
                    onNews.accept(message);
                }
            }
            Call call = end(message.getCall());
            if (call != null) {
                call.onReply.accept(call.isForeign(message.getCluster()) ? otherCluster() : message);
            }
        }

        @Override
        public void receivedFlat(Link link, Flat frame) {
            heard();
            FlatReply reply = (FlatReply) frame;
            Call call = calls.remove(reply.call());
            if (call == null) {
                return;
            }
            if (call.isForeign(reply.header().cluster())) {
                call.onReply.accept(otherCluster());
            } else if (call.onReply instanceof FlatReplies replies) {
                replies.acceptFlat(reply);
            } else {
                call.onReply.accept(reply.toMessage());
            }
        }

        private void heard() {
            heardNanos = loop.nanos();
            silentSinceNanos = attention.at(heardNanos);
        }

        private void answered(StepReply bundle) {
            for (StepBundle.Answer each : StepBundle.answers(bundle)) {
                Call call = end(each.call());
                if (call != null) {
                    Bundled bundled = (Bundled) call.onReply;
                    bundled.replies.answered(bundled.place, each.answer(), bundle);
                }
            }
        }

        private Message otherCluster() {
            Failure failure = Wire.failure(Failure.Code.NOT_SENT, address + ": this server belongs to another cluster");
            return Message.newBuilder()
                    .setFailure(failure.toBuilder().setCause(Wire.OTHER_CLUSTER))
                    .build();
        }

        @Override
        public void closed(Link link, String reason) {
            this.closed = true;
            this.reason = reason;
            heardNanos = loop.nanos();
            unanswered.calls().forEach(call -> fail(call.id, reason));
            unsent.clear();
            onClosed.accept(link);
        }
    }
}

package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Strings;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.Connection;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.common.RequestIds;
import dev.meander.gateway.common.Worker;
import dev.meander.net.RemoteAddress;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Principal;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline so that the caller cannot tell it from one command at a time. Commands run side by side, but those of one
 * member take {@link Turns}, a search has its key to itself ({@link RunningKeys}), and replies leave in order.
 */
public final class RespConnection extends Connection {
    /** Bounds the commands that run at once. A heavier command runs alone. */
    static final int MAX_WEIGHT = 2048;

    private static final int MAX_QUEUED_REPLIES = 4096;
    private static final AtomicLong IDS = new AtomicLong();

    final long id = IDS.incrementAndGet();
    final Turns turns = new Turns();
    final DropsInDoubt.OfConnection drops;

    @Nullable
    GuardedClient loggedIn;

    /** Redis has no place for an id of each command, so all of a connection share one. */
    final String requestId = RequestIds.make();

    boolean resp3;
    String name = "";

    private final Queue<Slot> slots = new ArrayDeque<>();
    private final ReplyBuffer replyBuffer = new ReplyBuffer(this);
    private final RunningKeys runningKeys = new RunningKeys();
    private int runningWeight;
    private boolean quitting;
    /** From a refused MULTI to its EXEC: the caller is told that the transaction failed, so none of it may run. */
    private boolean inTransaction;

    /** A command's place in the order of replies. */
    private static final class Slot {
        byte @Nullable [] reply;
    }

    private RespConnection(Worker worker, Channel channel, DropsInDoubt drops) {
        super(worker, channel);
        this.drops = drops.new OfConnection();
        loggedIn = worker.backend().logIn(null, channel, requestId);
    }

    public static void serve(Worker worker, Channel channel, DropsInDoubt drops) {
        RespConnection connection = new RespConnection(worker, channel, drops);
        connection.install(new CommandDecoder(connection));
    }

    boolean isLoggedIn() {
        return loggedIn != null && !loggedIn.caller().isRevoked();
    }

    GuardedClient client() {
        return requireNonNull(loggedIn);
    }

    /** For every call that changes items. To be asked for as the command starts. */
    GuardedClient writer() {
        return client().onBehalfOf(request());
    }

    /** Closes once every command so far has its reply, and ignores any that follow. */
    void quit() {
        quitting = true;
    }

    @Override
    protected boolean offer(Object message) {
        if (quitting) {
            return true;
        }
        if (message instanceof CommandDecoder.Fatal fatal) {
            quit();
            fill(newSlot(), resp3, out -> out.error("ERR " + fatal.message()));
            return true;
        }
        if (slots.size() >= MAX_QUEUED_REPLIES) {
            return false;
        }
        Arguments arguments = (Arguments) message;
        Command command;
        try {
            admit();
            command = find(arguments);
        } catch (MeanderException e) {
            release(arguments.heldBytes);
            worker.metrics().record("resp", "refused", e, System.nanoTime(), line -> describe(arguments, line));
            worker.metrics().recent.record(loggedIn, channel, e, 0);
            fill(newSlot(), resp3, failure(e));
            return true;
        }
        if (command.kind() == Command.Kind.GREETING && runningWeight > 0) {
            // Those that run must end with the rights that they began with.
            return false;
        }
        int weight = command.isLocal() ? 0 : command.weight() + arguments.remaining();
        String key = command.isLocal() ? RunningKeys.ANY : arguments.soleKey();
        if (weight > 0 && runningWeight > 0 && !fitsBesideTheRunning(command, key, weight)) {
            return false;
        }
        run(command, arguments, key, weight);
        return true;
    }

    @Override
    protected boolean busy() {
        return !slots.isEmpty() || !replyBuffer.isEmpty();
    }

    @Override
    protected boolean working() {
        return runningWeight > 0;
    }

    @Override
    protected boolean mayIdle() {
        return isLoggedIn() && (!slots.isEmpty() || !holdsMemory());
    }

    @Override
    protected void wake() {}

    /** Many deep pipelines wait here for their turn, where on the servers they would be refused as overload. */
    private boolean fitsBesideTheRunning(Command command, String key, int weight) {
        return runningKeys.admits(command.kind(), key)
                && runningWeight + weight <= MAX_WEIGHT
                && worker.commandWeight().get() + weight <= 2 * MAX_WEIGHT;
    }

    private Command find(Arguments arguments) {
        boolean refused = inTransaction;
        inTransaction = arguments.name.equals("multi")
                || (inTransaction && !arguments.name.equals("exec") && !arguments.name.equals("discard"));
        Command command = Command.find(arguments);
        if (command.kind() == Command.Kind.GREETING) {
            return command;
        }
        if (!isLoggedIn()) {
            throw new MeanderException(ErrorCode.UNAUTHORIZED, "NOAUTH Authentication required.");
        }
        Principal caller = client().caller();
        if (caller.isUnknown()) {
            throw GuardedClient.refusal(AccessGrants.NOT_LOADED);
        }
        if (command.kind() == Command.Kind.WRITE && caller.isReadOnly()) {
            throw new MeanderException(ErrorCode.UNAUTHORIZED, "NOPERM the token is read-only");
        }
        if (refused) {
            throw invalid("not run, since it follows a refused MULTI; send DISCARD, then do without the transaction");
        }
        return command;
    }

    private void run(Command command, Arguments arguments, String key, int weight) {
        long startNanos = System.nanoTime();
        Slot slot = newSlot();
        runningKeys.began(command.kind(), key);
        runningWeight += weight;
        worker.commandWeight().addAndGet(weight);
        CompletableFuture<Reply> result;
        try {
            result = command.handler().apply(this, arguments);
        } catch (RuntimeException | OutOfMemoryError e) {
            result = failedFuture(e);
        }
        // Read after the handler, since HELLO replies in the version that it chose.
        boolean version3 = resp3;
        result.handle((reply, thrown) -> {
                    MeanderException error = thrown == null ? null : Errors.of(thrown, requestId);
                    runningKeys.ended(command.kind(), key);
                    runningWeight -= weight;
                    worker.commandWeight().addAndGet(-weight);
                    release(arguments.heldBytes);
                    worker.metrics()
                            .record("resp", arguments.name, error, startNanos, line -> describe(arguments, line));
                    if (!command.isLocal()) {
                        List<String> layer = List.of(Strings.nullToEmpty(arguments.firstKey()));
                        long nanos = System.nanoTime() - startNanos;
                        worker.metrics().usage.record(client().caller().name(), layer, nanos);
                        worker.metrics().recent.record(loggedIn, channel, error, nanos);
                    }
                    fill(slot, version3, error == null ? reply : failure(error));
                    advance();
                    return null;
                })
                .exceptionally(thrown -> {
                    channel.pipeline().fireExceptionCaught(thrown);
                    advance();
                    return null;
                });
    }

    private void describe(Arguments arguments, SlowCallLog.Line line) {
        line.add("caller", RemoteAddress.of(channel))
                .add("agent", name)
                .layers(Stream.ofNullable(arguments.firstKey()))
                .requestIds(List.of(requestId));
    }

    private Slot newSlot() {
        Slot slot = new Slot();
        slots.add(slot);
        return slot;
    }

    /** Encodes a reply, and sends all that no longer wait for an earlier one. */
    private void fill(Slot slot, boolean version3, Reply reply) {
        Bytes out = worker.scratch();
        reply.writeTo(new ReplyWriter(out, version3));
        if (slot != slots.peek()) {
            hold(out.size());
            slot.reply = out.take();
            return;
        }
        slots.remove();
        for (Slot next = slots.peek(); next != null && next.reply != null; next = slots.peek()) {
            out.add(next.reply);
            release(next.reply.length);
            slots.remove();
        }
        replyBuffer.send(out);
        if (quitting && slots.isEmpty()) {
            replyBuffer.sendGathered();
            closeWhenSent();
        }
    }

    private static Reply failure(MeanderException error) {
        String message = String.valueOf(error.getMessage());
        String text = switch (error.code()) {
            case INVALID -> "ERR " + message;
            case UNAUTHORIZED -> message.startsWith("NO") ? message : "NOPERM " + message;
            default -> "ERR " + error.code().label() + ": " + message;
        };
        return out -> out.error(text);
    }
}

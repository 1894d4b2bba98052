package dev.meander.sim.world;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The wires between computers, and what is wrong with them at the moment. */
public final class SimNetwork {
    /** How late bad weather can make a message. */
    public static final long LATEST_NANOS = 20 * SECONDS;

    private static final long CONNECT_TIMEOUT = 2 * SECONDS;

    /** Sees every message as it is sent. */
    public interface Tap {
        void sent(Computer from, Computer to, Message message);
    }

    /**
     * The state of all links.
     *
     * @param latency the usual one-way delay
     * @param hiccups the share of messages that hold up their link for up to 300 ms
     * @param mangling the share of messages between servers that are dropped, repeated or delivered late
     */
    public record Weather(long latency, double hiccups, double mangling) {
        public static final Weather FAIR = new Weather(200 * MICROS, 0, 0);
    }

    /** A message is charged as so many, and each of its bytes as so many. */
    public record Weight(double messages, double bytes) {
        public static final Weight ONE = new Weight(1, 1);
    }

    private record Path(Computer from, Computer to) {}

    private record Listener(
            SimLoop loop, Link.Handler handler, @Nullable Listener forReads) {}

    final World world;
    final int bufferBytes;
    final List<Tap> taps = new ArrayList<>();
    boolean flatFrames = true;
    final Unframed unframed = new Unframed();
    UnaryOperator<Message> censor = UnaryOperator.identity();
    Function<Message, Weight> weight = _ -> Weight.ONE;
    final Set<SimLink> links = new LinkedHashSet<>();
    private final Set<SimLink> blocked = new LinkedHashSet<>();
    private final Map<String, Computer> computers = new HashMap<>();
    private final Map<Computer, Listener> listeners = new HashMap<>();
    private final Map<Computer, Long> lags = new HashMap<>();
    private final Multiset<Path> cuts = HashMultiset.create();
    private Weather weather = Weather.FAIR;

    /** A link stops being writable once {@code bufferBytes} are on their way. */
    public SimNetwork(World world, int bufferBytes) {
        this.world = world;
        this.bufferBytes = bufferBytes;
    }

    public Computer add(String name, double drift) {
        Computer computer = new Computer(world, name, drift);
        computers.put(computer.address(), computer);
        return computer;
    }

    /** The network as one process sees it. */
    public Network attach(SimLoop loop) {
        loop.computer.powered = true;
        unblock();
        return view(loop, false);
    }

    private Network view(SimLoop loop, boolean forReads) {
        return new Network() {
            private final AccessGrants grants = new AccessGrants();

            @Override
            public AccessGrants grants() {
                return grants;
            }

            @Override
            public Network forReads() {
                return view(loop, true);
            }

            @Override
            public Link connect(String address, Link.Handler handler) {
                Computer remote = computers.get(address);
                if (remote == null) {
                    throw new Violation("network", loop.computer + " dialled the unknown address '" + address + "'");
                }
                SimLink link = new SimLink(SimNetwork.this, loop, handler, remote, false);
                long deadline = world.now() + CONNECT_TIMEOUT;
                world.after(delay(loop.computer, remote), () -> handshake(link, forReads, deadline));
                return link;
            }

            @Override
            public void listen(String address, Link.Handler handler) {
                listeners.put(loop.computer, new Listener(loop, handler, null));
            }

            @Override
            public void listen(
                    String address, Link.Handler handler, int readThreads, Function<Loop, Link.Handler> readHandler) {
                SimLoop thread = loop.computer.hasQueryThread ? new SimLoop(loop, loop.computer.queryProcessor) : null;
                Listener reads = thread == null ? null : new Listener(thread, readHandler.apply(thread), null);
                listeners.put(loop.computer, new Listener(loop, handler, reads));
            }
        };
    }

    /** Ends a process. Without power its computer falls silent, so that nobody learns of it until it is back. */
    public void kill(SimLoop loop, boolean powerLoss) {
        loop.kill();
        loop.computer.powered = !powerLoss;
        loop.computer.boots += powerLoss ? 1 : 0;
        listeners.remove(loop.computer);
        links.stream()
                .filter(link -> link.loop.computer == loop.computer && !link.loop.alive())
                .toList()
                .forEach(SimLink::reset);
    }

    /** The tap listens until the result is run, which must not be from inside a tap. */
    public Runnable tap(Tap tap) {
        taps.add(tap);
        return () -> taps.remove(tap);
    }

    /** Without them, every search and ping travels as a message, which a tap can read. */
    public void setFlatFrames(boolean flatFrames) {
        this.flatFrames = flatFrames;
    }

    /** From now on every message is sent as this leaves it, so that a scenario can lose just a part of a batch. */
    public void setCensor(UnaryOperator<Message> censor) {
        this.censor = message -> {
            Message readable = unframed.of(message);
            Message censored = censor.apply(readable);
            return censored.equals(readable) ? message : censored;
        };
    }

    /** For a run that has only a sample of the calls and ranges. */
    public void setWeight(Function<Message, Weight> weight) {
        this.weight = weight;
    }

    public Weather weather() {
        return weather;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** Adds to the delay of all that the computer sends and receives; a negative amount takes that back. */
    public void lag(Computer computer, long nanos) {
        lags.merge(computer, nanos, Long::sum);
    }

    /** Holds back all that the first group sends to the second, until the result is run. */
    public Runnable cut(List<Computer> senders, List<Computer> receivers) {
        List<Path> paths = senders.stream()
                .flatMap(from -> receivers.stream().filter(to -> to != from).map(to -> new Path(from, to)))
                .toList();
        cuts.addAll(paths);
        return () -> {
            paths.forEach(cuts::remove);
            unblock();
        };
    }

    /** Cuts both ways, until the result is run. */
    public Runnable separate(List<Computer> some, List<Computer> others) {
        Runnable out = cut(some, others);
        Runnable in = cut(others, some);
        return () -> {
            out.run();
            in.run();
        };
    }

    /** Breaks about this share of all connections, with some of what was on its way. */
    public void resetLinks(double share) {
        links.stream().filter(link -> world.chance(share)).toList().forEach(SimLink::reset);
    }

    boolean passes(Computer from, Computer to) {
        return from.powered && to.powered && (cuts.isEmpty() || !cuts.contains(new Path(from, to)));
    }

    long delay(Computer from, Computer to) {
        long delay = weather.latency / 2 + world.random().nextLong(weather.latency);
        if (!lags.isEmpty()) {
            delay += lags.getOrDefault(from, 0L) + lags.getOrDefault(to, 0L);
        }
        return world.chance(weather.hiccups) ? delay + world.between(MILLIS, 300 * MILLIS) : delay;
    }

    void block(SimLink link) {
        blocked.add(link);
    }

    /** Hands a message to whichever process then listens on the computer, on a connection of its own. */
    void deliverLate(Computer from, Computer to, Message message) {
        world.after(world.between(MILLIS, LATEST_NANOS), () -> {
            Listener listener = listeners.get(to);
            if (listener != null && passes(from, to)) {
                world.count("net.late-message");
                new SimLink(this, listener.loop, listener.handler, from, true).deliverAlone(message);
            }
        });
    }

    private void unblock() {
        List<SimLink> waiting = List.copyOf(blocked);
        blocked.clear();
        // As with retransmission, each connection comes back in its own time.
        waiting.forEach(link -> link.pumpAt(world.now() + world.between(100 * MICROS, 200 * MILLIS)));
    }

    private void handshake(SimLink link, boolean forReads, long deadline) {
        Computer local = link.loop.computer;
        Listener listener = listeners.get(link.remote);
        if (link.isClosed() || !link.loop.alive()) {
            link.close();
            return;
        }
        if (!passes(local, link.remote) || !passes(link.remote, local)) {
            if (world.now() < deadline) {
                world.after(SECONDS, () -> handshake(link, forReads, deadline));
            } else {
                link.end("connection timed out");
            }
        } else if (listener == null) {
            link.end("connection refused");
        } else {
            Listener taker = forReads && listener.forReads != null ? listener.forReads : listener;
            link.join(new SimLink(this, taker.loop, taker.handler, local, true));
        }
    }
}

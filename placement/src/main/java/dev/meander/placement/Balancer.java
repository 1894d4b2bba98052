package dev.meander.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Bends the borders of territories. Servers take turns; each looks for the patch of its ranges, and the receiver, that
 * lower the {@link Score} most. Only goals change here, so a range that is passed along twice is copied once.
 */
final class Balancer {
    private static final int WORST_TURNS = 24;
    private static final int ROTATING_TURNS = 48;
    /** Of each sort, in a cluster that has settled. */
    private static final int IDLE_TURNS = 4;

    private static final int MAX_TURNS = 160;
    private static final int NEIGHBOURS = 8;
    /** In mean servers. */
    private static final double MAX_PATCH = 0.5;

    private static final int MAX_PATCH_RANGES = 160;
    private static final double LEAST_GAIN = 0.004;

    private final Sites sites;
    private final Territories territories;
    private final Adjacency adjacency;
    private final Score score;
    private final List<Site> turns = new ArrayList<>();
    /** For each piece, its place in the turn being taken, or -1. */
    private final int[] slots;

    Balancer(Sites sites, Territories territories, Adjacency adjacency, Score score) {
        this.sites = sites;
        this.territories = territories;
        this.adjacency = adjacency;
        this.score = score;
        slots = new int[territories.pieces.size()];
        Arrays.fill(slots, -1);
    }

    /** The rounds after which every server has had a turn. */
    static int roundsPerSweep(int servers) {
        return Math.ceilDiv(servers, ROTATING_TURNS);
    }

    /** The most burdened servers, then a window that moves on each round. A turn that changes something adds more. */
    List<Site> turns(int round, int quietRounds) {
        List<Site> staying = sites.staying;
        boolean idle = quietRounds > roundsPerSweep(staying.size());
        int worst = idle ? IDLE_TURNS : WORST_TURNS;
        int rotating = idle ? IDLE_TURNS : ROTATING_TURNS;
        staying.stream()
                .sorted(Comparator.comparingDouble(site -> -burden(site)))
                .limit(worst)
                .forEach(turns::add);
        for (int i = 0; staying.size() > worst && i < Math.min(rotating, staying.size()); i++) {
            turns.add(staying.get(Math.floorMod((long) round * rotating + i, staying.size())));
        }
        return turns;
    }

    /** What the server would gain by shedding a little of everything. */
    private double burden(Site site) {
        return score.imbalance(site, 0, 0) - score.imbalance(site, -0.01 * territories.unit(), -0.01 * site.calmWork);
    }

    void takeTurn(Site giver) {
        List<Piece> mine = territories.heldBy(giver).stream()
                .filter(piece -> !piece.pinned && isMovable(piece))
                .toList();
        if (mine.isEmpty()) {
            return;
        }
        for (int i = 0; i < mine.size(); i++) {
            slots[mine.get(i).index] = i;
        }
        Turn turn = new Turn(giver, mine);
        turn.search();
        mine.forEach(piece -> slots[piece.index] = -1);
        for (Piece piece : turn.bestPatch) {
            territories.take(piece, giver);
            territories.give(piece, turn.receiver);
        }
        if (!turn.bestPatch.isEmpty() && turns.size() < MAX_TURNS) {
            turns.add(giver);
            turns.add(turn.receiver);
        }
    }

    private static boolean isMovable(Piece piece) {
        return piece.goal.size() == Policy.COPIES && piece.goal.stream().noneMatch(Site::silent);
    }

    private final class Turn {
        final Site giver;
        final List<Piece> mine;
        /** What each piece's links lose when it leaves the giver. */
        final double[] hold;
        /** What they win when it goes to each of the servers around. */
        final Map<Site, double[]> pulls = new LinkedHashMap<>();
        /** The links among the giver's own pieces: their other ends, and what parting them loses. */
        final int[][] inner;

        final double[][] innerLoss;
        List<Piece> bestPatch = List.of();
        Site receiver;
        double bestGain = LEAST_GAIN;

        Turn(Site giver, List<Piece> mine) {
            this.giver = giver;
            this.mine = mine;
            receiver = giver;
            hold = new double[mine.size()];
            inner = new int[mine.size()][];
            innerLoss = new double[mine.size()][];
            for (int i = 0; i < mine.size(); i++) {
                weighLinks(i);
            }
        }

        private void weighLinks(int i) {
            Piece piece = mine.get(i);
            Adjacency.Links links = adjacency.links(piece);
            int[] ends = new int[links.count];
            innerLoss[i] = new double[links.count];
            int count = 0;
            for (int link = 0; link < links.count; link++) {
                int other = links.ends[link];
                int shared = 0;
                for (int copy = 0; copy < Policy.COPIES; copy++) {
                    shared += territories.holds(other, territories.holder(piece.index, copy)) ? 1 : 0;
                }
                boolean together = territories.holds(other, giver.index);
                double saving = score.saving(piece.index, other, links.shares[link], together ? shared - 1 : shared);
                if (together) {
                    hold[i] += saving;
                    if (slots[other] >= 0) {
                        ends[count] = slots[other];
                        innerLoss[i][count++] = saving;
                    }
                }
                for (int copy = 0; shared < Policy.COPIES && copy < Policy.COPIES; copy++) {
                    int holder = territories.holder(other, copy);
                    if (holder >= 0 && sites.all.get(holder).canRelieve(giver, piece.goal)) {
                        pulls.computeIfAbsent(sites.all.get(holder), key -> new double[mine.size()])[i] += saving;
                    }
                }
            }
            inner[i] = Arrays.copyOf(ends, count);
        }

        void search() {
            Map<Site, Double> attraction = new LinkedHashMap<>();
            pulls.forEach(
                    (site, pull) -> attraction.put(site, Arrays.stream(pull).sum()));
            attraction.entrySet().stream()
                    .sorted(Map.Entry.<Site, Double>comparingByValue().reversed())
                    .limit(NEIGHBOURS)
                    .forEach(entry -> grow(entry.getKey(), -1));
            int loosest = 0;
            int hottest = 0;
            for (int i = 0; i < mine.size(); i++) {
                loosest = hold[i] < hold[loosest] ? i : loosest;
                hottest = mine.get(i).work() > mine.get(hottest).work() ? i : hottest;
            }
            // A new territory may start anywhere: on the emptiest server, or on the coolest.
            growOnLeast(loosest, territories::excess);
            if (mine.get(hottest).work() > 0) {
                growOnLeast(hottest, territories::excess);
                growOnLeast(hottest, site -> (site.calmWork + site.surgeWork) / site.scale);
            }
        }

        private void growOnLeast(int seed, ToDoubleFunction<Site> measure) {
            sites.staying.stream()
                    .filter(site -> site.canRelieve(giver, mine.get(seed).goal))
                    .min(Comparator.comparingDouble(measure))
                    .ifPresent(site -> grow(site, seed));
        }

        /** Grows a patch for one receiver, most attached range first, and remembers its best prefix. */
        private void grow(Site to, int seed) {
            int count = mine.size();
            double[] pull = pulls.getOrDefault(to, new double[count]).clone();
            double[] held = hold.clone();
            boolean[] barred = new boolean[count];
            for (int i = 0; i < count; i++) {
                barred[i] = !to.canRelieve(giver, mine.get(i).goal);
            }
            List<Piece> patch = new ArrayList<>();
            Multiset<Site> others = HashMultiset.create();
            double gain = score.imbalance(giver, 0, 0) + score.imbalance(to, 0, 0);
            double size = 0;
            double calm = 0;
            int next = seed >= 0 ? seed : mostAttached(pull, held, barred);
            while (next >= 0 && size < MAX_PATCH * territories.unit() && patch.size() < MAX_PATCH_RANGES) {
                Piece piece = mine.get(next);
                barred[next] = true;
                patch.add(piece);
                others.addAll(piece.goal);
                others.remove(giver);
                gain += pull[next] - held[next] - score.price(piece, giver, to);
                size += piece.size;
                calm += piece.calmWork;
                for (int link = 0; link < inner[next].length; link++) {
                    pull[inner[next][link]] += innerLoss[next][link];
                    held[inner[next][link]] -= innerLoss[next][link];
                }
                double net = gain - score.imbalance(giver, -size, -calm) - score.imbalance(to, size, calm);
                net -= Score.addedPeers(giver, to, others);
                if (net > bestGain) {
                    bestGain = net;
                    bestPatch = List.copyOf(patch);
                    receiver = to;
                }
                next = mostAttached(pull, held, barred);
            }
        }

        private static int mostAttached(double[] pull, double[] held, boolean[] barred) {
            int best = -1;
            double most = -1;
            for (int i = 0; i < pull.length; i++) {
                if (!barred[i]) {
                    double attached = pull[i] == 0 ? 0 : pull[i] / (pull[i] + Math.abs(held[i]));
                    if (attached > most) {
                        most = attached;
                        best = i;
                    }
                }
            }
            return best;
        }
    }
}

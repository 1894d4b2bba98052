package dev.meander.sim.model;

import dev.meander.sim.model.Rule.Fault;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A visit to every state that a model can reach, breadth first, up to the first fault. States are compared whole.
 *
 * @param run a shortest run to the fault, as moves and the states that they lead to
 */
record Exploration(int states, @Nullable Fault fault, List<String> run) {
    private static final class Visit {
        final State state;
        final String move;
        /** Those that lead here. The first is on a shortest run. */
        final List<Visit> sources = new ArrayList<>(2);

        boolean reachesRest;

        Visit(State state, String move) {
            this.state = state;
            this.move = move;
        }
    }

    static Exploration of(MoveModel model) {
        List<Visit> visits = new ArrayList<>(List.of(new Visit(model.start(), "start")));
        Map<State, Visit> seen = new HashMap<>(Map.of(model.start(), visits.getFirst()));
        for (int i = 0; i < visits.size(); i++) {
            Visit from = visits.get(i);
            Fault fault = MoveModel.faultOf(from.state);
            if (fault != null) {
                return new Exploration(visits.size(), fault, runTo(from, visits.getFirst()));
            }
            model.moves(from.state, (move, change) -> {
                State next = from.state.then(change);
                if (!next.equals(from.state)) {
                    seen.computeIfAbsent(next, _ -> {
                                visits.add(new Visit(next, move));
                                return visits.getLast();
                            })
                            .sources
                            .add(from);
                }
            });
        }
        markThoseThatReachRest(visits);
        return visits.stream()
                .filter(visit -> !visit.reachesRest)
                .findFirst()
                .map(stuck -> new Exploration(visits.size(), Fault.NEVER_ENDS, runTo(stuck, visits.getFirst())))
                .orElse(new Exploration(visits.size(), null, List.of()));
    }

    private static void markThoseThatReachRest(List<Visit> visits) {
        ArrayDeque<Visit> reached = new ArrayDeque<>();
        visits.stream().filter(visit -> MoveModel.isAtRest(visit.state)).forEach(reached::add);
        while (!reached.isEmpty()) {
            Visit visit = reached.remove();
            if (!visit.reachesRest) {
                visit.reachesRest = true;
                reached.addAll(visit.sources);
            }
        }
    }

    private static List<String> runTo(Visit end, Visit start) {
        ArrayDeque<String> run = new ArrayDeque<>();
        for (Visit visit = end; !visit.equals(start); visit = visit.sources.getFirst()) {
            run.addFirst(visit.move + "\n    " + visit.state);
        }
        return List.copyOf(run);
    }

    @Override
    public String toString() {
        return states + " states, " + (fault == null ? "no fault" : fault + " after\n" + String.join("\n", run));
    }
}

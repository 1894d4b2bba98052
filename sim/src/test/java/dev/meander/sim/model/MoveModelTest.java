package dev.meander.sim.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.model.MoveModel.Bounds;
import dev.meander.sim.model.MoveModel.Focus;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The properties model.keys, model.writes and model.forgettings widen the search for a fault in the whole protocol. */
class MoveModelTest {
    private static final int KEYS = 2;
    private static final int WRITES = 2;
    private static final int FORGETTINGS = 1;

    @ParameterizedTest
    @EnumSource
    void noRunBreaksAPromise(Focus focus) {
        Bounds bounds = new Bounds(
                Integer.getInteger("model.keys", KEYS),
                Integer.getInteger("model.writes", WRITES),
                Integer.getInteger("model.forgettings", FORGETTINGS),
                focus);

        Exploration exploration = Exploration.of(new MoveModel(bounds, EnumSet.allOf(Rule.class)));

        System.out.println(bounds + ": " + exploration);
        assertThat(exploration.fault()).as("%s", exploration).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void someRunDoesWithout(Rule rule) {
        Set<Rule> others = EnumSet.complementOf(EnumSet.of(rule));

        Optional<Rule.Fault> fault = Stream.of(Focus.values())
                .map(focus -> Exploration.of(new MoveModel(new Bounds(KEYS, WRITES, FORGETTINGS, focus), others))
                        .fault())
                .filter(Objects::nonNull)
                .findFirst();

        assertThat(fault).contains(rule.prevents);
    }
}

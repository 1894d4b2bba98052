package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CallTableTest {
    private static final class Call extends CallTable.Entry<Call> {
        Call(CallTable.Line<Call> line, long deadlineNanos) {
            super(line, deadlineNanos);
        }
    }

    @Test
    void findsWhatAListOfTheCallsHoldsByNumberLinkAndDeadline() {
        SplittableRandom random = new SplittableRandom(1);
        CallTable<Call> table = new CallTable<>();
        List<CallTable.Line<Call>> lines = List.of(new CallTable.Line<>(), new CallTable.Line<>());
        List<Call> open = new ArrayList<>();
        for (long now = 0; now < 20_000; now++) {
            boolean growing = now / 2000 % 2 == 0;
            if (open.isEmpty() || random.nextInt(10) < (growing ? 6 : 3)) {
                Call call = new Call(lines.get(random.nextInt(2)), now + random.nextInt(300));
                table.add(call);
                open.add(call);
            } else {
                Call answered = open.remove(random.nextInt(open.size()));
                assertThat(table.remove(answered.id)).isSameAs(answered);
                assertThat(table.remove(answered.id)).isNull();
            }
            assertThat(table.isEmpty()).isEqualTo(open.isEmpty());
            if (random.nextInt(50) == 0) {
                long at = now;
                assertThat(table.sweep(now))
                        .isEqualTo(open.stream()
                                .filter(call -> call.deadlineNanos <= at)
                                .toList());
                for (CallTable.Line<Call> line : lines) {
                    assertThat(line.calls())
                            .isEqualTo(open.stream()
                                    .filter(call -> call.line == line)
                                    .toList());
                }
            }
        }
    }
}

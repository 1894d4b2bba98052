package dev.meander.check.load;

import dev.meander.check.history.Where;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Random fields, and conditions on them. Some are missing, and some have a type that their name usually has not. */
final class Tags {
    private static final List<String> NAMES = List.of("battery", "state", "ok");
    private static final List<String> STATES = List.of("free", "rented", "", "fre", "é&=", "😀", "｡");

    private Tags() {}

    static Map<String, Object> fields(RandomGenerator random) {
        Map<String, Object> fields = new HashMap<>();
        NAMES.stream().filter(_ -> random.nextInt(5) > 0).forEach(name -> {
            Object value = value(name, random);
            fields.put(name, random.nextInt(20) == 0 ? value.toString() : value);
        });
        return fields;
    }

    static List<Where> conditions(RandomGenerator random) {
        return Stream.generate(() -> any(NAMES, random))
                .limit(random.nextInt(1, 3))
                .map(name -> new Where(name, any(Where.OPERATORS, random), value(name, random)))
                .toList();
    }

    static Object value(String name, RandomGenerator random) {
        return switch (random.nextInt(12) == 0 ? any(NAMES, random) : name) {
            case "battery" -> random.nextInt(-2, 11) * any(List.of(10.0, 10.0, 0.25, 40_000.0), random);
            case "state" -> any(random.nextBoolean() ? STATES.subList(0, 2) : STATES, random);
            default -> random.nextBoolean();
        };
    }

    private static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}

package dev.meander.sim.check;

import java.util.Optional;

/** A condition on one field, which is a number or a text. */
public record Clause(String field, String operator, Object value) {
    boolean holds(Optional<Object> held) {
        if (held.isEmpty() || held.get().getClass() != value.getClass()) {
            return held.isPresent() && operator.equals("!=");
        }
        int order = value instanceof Double number
                ? ((Double) held.get()).compareTo(number)
                : ((String) held.get()).compareTo((String) value);
        return operator.equals("!=") ? order != 0 : operator.contains(order < 0 ? "<" : order > 0 ? ">" : "=");
    }

    @Override
    public String toString() {
        return field + operator + value;
    }
}

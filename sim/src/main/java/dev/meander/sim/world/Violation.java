package dev.meander.sim.world;

/** The system broke a rule. An error, so that no handler in the code under test can swallow it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String rule, String details) {
        super(rule + ": " + details);
    }
}

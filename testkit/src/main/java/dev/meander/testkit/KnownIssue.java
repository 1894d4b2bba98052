package dev.meander.testkit;

/** Marks a test as expected to fail, because it shows one of the issues in docs/known-issues.md. */
public final class KnownIssue {
    /** Asserts what is promised. */
    @FunctionalInterface
    public interface Promise {
        void check() throws Exception;
    }

    private KnownIssue() {}

    /**
     * Passes only if the check fails, with {@code symptom} in the failure's type or message. So the test is never
     * skipped, hides no other failure, and says when the issue is gone.
     */
    public static void shows(String symptom, Promise promise) {
        try {
            promise.check();
        } catch (Exception | AssertionError failure) {
            if (failure.toString().contains(symptom)) {
                return;
            }
            throw new AssertionError("Expected to fail with \"" + symptom + "\", but failed in another way", failure);
        }
        throw new AssertionError("The known issue \"" + symptom
                + "\" is gone. Make this an ordinary test, and take it out of the known issues.");
    }
}

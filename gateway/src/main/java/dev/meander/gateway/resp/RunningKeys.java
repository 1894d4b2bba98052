package dev.meander.gateway.resp;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Keeps one connection's reads of a whole key from running beside its writes of that key. Commands that name their members
 * need not wait for each other here, since each member has its {@link Turns}.
 */
final class RunningKeys {
    /** Stands for the keys of a command that names several. No key is empty. */
    static final String ANY = "";

    private final Multiset<String> written = HashMultiset.create();
    private final Multiset<String> searched = HashMultiset.create();

    boolean admits(Command.Kind kind, String key) {
        return switch (kind) {
            case WRITE -> !meets(searched, key);
            case READ -> !meets(written, key);
            default -> true;
        };
    }

    void began(Command.Kind kind, String key) {
        if (kind == Command.Kind.WRITE || kind == Command.Kind.READ) {
            (kind == Command.Kind.WRITE ? written : searched).add(key);
        }
    }

    void ended(Command.Kind kind, String key) {
        if (kind == Command.Kind.WRITE || kind == Command.Kind.READ) {
            (kind == Command.Kind.WRITE ? written : searched).remove(key);
        }
    }

    private static boolean meets(Multiset<String> running, String key) {
        return !running.isEmpty() && (key.equals(ANY) || running.contains(ANY) || running.contains(key));
    }
}

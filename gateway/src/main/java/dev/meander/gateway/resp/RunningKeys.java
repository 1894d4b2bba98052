package dev.meander.gateway.resp;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Keeps one connection's reads of a whole key from running beside its other commands of that key. Commands that name their members
 * need not wait for each other here, since each member has its {@link Turns}.
 */
final class RunningKeys {
    /** Stands for the keys of a command that names several. No key is empty. */
    static final String ANY = "";

    private final Multiset<String> byMember = HashMultiset.create();
    private final Multiset<String> searched = HashMultiset.create();

    /** For a command that is not local. */
    boolean admits(Command.Kind kind, String key) {
        return !meets(searched, key) && (kind != Command.Kind.READ || !meets(byMember, key));
    }

    void began(Command.Kind kind, String key) {
        if (!kind.isLocal()) {
            (kind == Command.Kind.READ ? searched : byMember).add(key);
        }
    }

    void ended(Command.Kind kind, String key) {
        if (!kind.isLocal()) {
            (kind == Command.Kind.READ ? searched : byMember).remove(key);
        }
    }

    private static boolean meets(Multiset<String> running, String key) {
        return !running.isEmpty() && (key.equals(ANY) || running.contains(ANY) || running.contains(key));
    }
}

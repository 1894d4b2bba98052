package dev.meander.check.judge;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Where;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an item may have held after each of its writes, when some are patches. Saved writes happened in the order of
 * their versions, and each one in doubt at any point after it was sent, or never. That takes time exponential in the
 * writes in doubt, so the load stops writing such an item at the first. Deletes need no part in it, since a patch that
 * succeeds follows the last put or patch.
 */
final class Patches {
    /** One way in which things may have gone so far. */
    private record Course(@Nullable Content content, Set<Write> doubtsSpent) {}

    private final SetMultimap<Write, Content> results = LinkedHashMultimap.create();
    private final List<Write> doubtful;
    private Set<Course> courses = Set.of(new Course(null, Set.of()));

    /** Takes the puts and patches of one item that were saved or are in doubt. */
    Patches(List<Write> writes, List<Loss> losses) {
        doubtful = writes.stream().filter(write -> !write.call().ok()).toList();
        writes.stream()
                .filter(write -> write.call().ok())
                .sorted(Comparator.comparingLong(Write::version))
                .forEach(write -> advance(write, losses.stream().anyMatch(loss -> loss.threatens(write.call()))));
        spendDoubts(Life.NEVER);
    }

    /** Empty for a write that no earlier content allows. */
    Set<Content> after(Write write) {
        return results.get(write);
    }

    private void advance(Write saved, boolean mayBeLost) {
        spendDoubts(saved.call().end());
        Set<Course> next = new HashSet<>();
        for (Course course : courses) {
            Content content = apply(saved, course.content);
            if (content != null) {
                next.add(new Course(content, course.doubtsSpent));
            }
        }
        if (mayBeLost || next.isEmpty()) {
            next.addAll(courses);
        }
        courses = next;
    }

    private void spendDoubts(long sentBy) {
        Deque<Course> open = new ArrayDeque<>(courses);
        courses = new HashSet<>(courses);
        while (!open.isEmpty()) {
            Course course = open.remove();
            for (Write write : doubtful) {
                boolean due = write.call().start() <= sentBy && !course.doubtsSpent.contains(write);
                Content content = due ? apply(write, course.content) : null;
                Course longer = new Course(
                        content, Sets.union(course.doubtsSpent, Set.of(write)).immutableCopy());
                if (content != null && courses.add(longer)) {
                    open.add(longer);
                }
            }
        }
    }

    /** Null if the write would have been refused. */
    private @Nullable Content apply(Write write, @Nullable Content before) {
        List<Where> where = write.change().extras().where();
        boolean patch = write.change().extras().patch();
        if (before == null ? patch || !where.isEmpty() : !Where.allHold(where, before.fields())) {
            return null;
        }
        Content after = patch && before != null ? before.patched(write) : Content.ofPut(write);
        results.put(write, after);
        return after;
    }
}

package dev.meander.kafka;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * What a connector's settings tell of the way that a record's bytes take through its transforms. Most transforms of the value
 * put them in a plain struct, whose text has only their address. Predicates may send changes and heartbeats different ways.
 */
final class Transforms {
    /** Of the bytes in a change, at worst. */
    enum Fate {
        UNTOUCHED,
        /** Left out, or made a text. */
        REMOVED,
        IN_PLAIN_STRUCT,
        /** A transform that is not Connect's own has had them. */
        UNKNOWN
    }

    private enum Reach {
        ALL,
        NONE,
        PERHAPS
    }

    /** Connect's own that leave the value alone, by their full names or their aliases. */
    private static final Pattern SPARES_VALUE = Pattern.compile("(org\\.apache\\.kafka\\.connect\\.transforms\\.)?"
            + "(Filter|\\w*Router|ValueToKey|InsertHeader|DropHeaders|\\w+\\$Key)");

    private final Map<String, String> settings;
    private final String topic;
    private final String heartbeatTopic;

    /** Only those that {@code transforms} lists are run. */
    private final List<String> prefixes;

    Transforms(Map<String, String> settings, String topic, String heartbeatTopic) {
        this.settings = settings;
        this.topic = topic;
        this.heartbeatTopic = heartbeatTopic;
        prefixes = list("transforms").stream()
                .map(alias -> "transforms." + alias + ".")
                .toList();
    }

    /** Whether the worker's converter has to show that it loses no bytes. Where heartbeats go the same way, nothing is assumed. */
    boolean needTrial() {
        return treatAlike() ? !prefixes.isEmpty() : mayEndInPlainStruct();
    }

    /** Whether a heartbeat must begin as a plain struct, to end as a change may. */
    boolean needPlainHeartbeats() {
        return !treatAlike() && mayEndInPlainStruct();
    }

    /** Whether changes may lose their bytes, while heartbeats have none left to show that by. */
    boolean defeatTrial() {
        return needPlainHeartbeats() && fate(heartbeatTopic, true) == Fate.REMOVED;
    }

    Fate ofChanges() {
        return fate(topic, false);
    }

    private boolean mayEndInPlainStruct() {
        return ofChanges() == Fate.IN_PLAIN_STRUCT || ofChanges() == Fate.UNKNOWN;
    }

    private boolean treatAlike() {
        return prefixes.stream()
                .filter(prefix -> !sparesValue(prefix))
                .allMatch(prefix ->
                        reach(prefix, topic) != Reach.PERHAPS && reach(prefix, topic) == reach(prefix, heartbeatTopic));
    }

    /** @param perhapsRemoves whether a transform counts as removing the bytes if it only perhaps gets the record */
    private Fate fate(String recordTopic, boolean perhapsRemoves) {
        Fate fate = Fate.UNTOUCHED;
        String field = "value";
        boolean inSight = true;
        for (String prefix : prefixes) {
            Reach reach = reach(prefix, recordTopic);
            if (reach == Reach.NONE || sparesValue(prefix)) {
                continue;
            }
            if (inSight && (reach == Reach.ALL || perhapsRemoves) && removes(prefix, field)) {
                return Fate.REMOVED;
            }
            for (String rename : list(prefix + "renames")) {
                if (rename.startsWith(field + ":")) {
                    field = rename.substring(field.length() + 1);
                    inSight &= reach == Reach.ALL || perhapsRemoves;
                    break;
                }
            }
            if (type(prefix).contains("HoistField$Value")) {
                inSight &= reach == Reach.PERHAPS && perhapsRemoves;
            } else if (type(prefix).contains("$Value")) {
                fate = Fate.IN_PLAIN_STRUCT;
            } else if (fate == Fate.UNTOUCHED) {
                fate = Fate.UNKNOWN;
            }
        }
        return fate;
    }

    /** Whether it is one of Connect's own, and leaves that field out or makes a text of it. */
    private boolean removes(String prefix, String field) {
        if (type(prefix).contains("Cast$Value")) {
            return list(prefix + "spec").stream()
                    .anyMatch(cast -> cast.startsWith(field + ":")
                            && cast.substring(field.length())
                                    .toLowerCase(Locale.ROOT)
                                    .equals(":string"));
        }
        if (type(prefix).contains("ExtractField$Value")) {
            return !list(prefix + "field").contains(field);
        }
        List<String> included = list(prefix + "include");
        return type(prefix).contains("ReplaceField$Value")
                && (list(prefix + "exclude").contains(field) || (!included.isEmpty() && !included.contains(field)));
    }

    /** Which of the records that begin with this topic a transform's predicate lets it have. */
    private Reach reach(String prefix, String recordTopic) {
        String alias = text(prefix + "predicate");
        if (alias.isEmpty()) {
            return Reach.ALL;
        }
        String predicate = "predicates." + alias + ".";
        List<String> earlier = prefixes.subList(0, prefixes.indexOf(prefix));
        boolean holds;
        if (type(predicate).endsWith("RecordIsTombstone")) {
            // One that has become a tombstone has no bytes to lose.
            holds = false;
        } else if (type(predicate).endsWith("TopicNameMatches")
                && earlier.stream().noneMatch(this::mayRoute)) {
            try {
                holds = recordTopic.matches(text(predicate + "pattern"));
            } catch (PatternSyntaxException connectRefusesIt) {
                return Reach.PERHAPS;
            }
        } else {
            return Reach.PERHAPS;
        }
        return holds == Boolean.parseBoolean(text(prefix + "negate")) ? Reach.NONE : Reach.ALL;
    }

    private boolean mayRoute(String prefix) {
        return type(prefix).contains("Router")
                || !(sparesValue(prefix)
                        || type(prefix).matches("(org\\.apache\\.kafka\\.connect\\.transforms\\.)?\\w+\\$Value"));
    }

    private boolean sparesValue(String prefix) {
        return SPARES_VALUE.matcher(type(prefix)).matches();
    }

    private String type(String prefix) {
        return text(prefix + "type");
    }

    private String text(String name) {
        return settings.getOrDefault(name, "").strip();
    }

    private List<String> list(String name) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(text(name).replaceAll("\\s*:\\s*", ":"));
    }
}

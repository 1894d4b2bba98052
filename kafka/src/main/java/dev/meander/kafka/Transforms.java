package dev.meander.kafka;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;

/** What a connector's settings tell of its transforms. Only those that {@code transforms} lists are run. */
final class Transforms {
    private final Map<String, String> settings;

    Transforms(Map<String, String> settings) {
        this.settings = settings;
    }

    boolean isEmpty() {
        return list("transforms").isEmpty();
    }

    /** Whether a change's bytes end up in a plain struct, whose text has only their address. Most transforms of the value make one. */
    boolean leaveBytesInPlainStruct() {
        String field = "value";
        boolean plain = false;
        boolean hoisted = false;
        for (String alias : list("transforms")) {
            String prefix = "transforms." + alias + ".";
            String type = settings.getOrDefault(prefix + "type", "");
            if (!hoisted && removes(type, prefix, field)) {
                return false;
            }
            for (String rename : list(prefix + "renames")) {
                if (rename.startsWith(field + ":")) {
                    field = rename.substring(field.length() + 1);
                    break;
                }
            }
            boolean hoists = type.contains("HoistField$Value");
            hoisted |= hoists;
            plain |= type.contains("$Value") && !hoists;
        }
        return plain;
    }

    /** Whether it is one of Connect's own, and leaves that field out or makes a text of it. */
    private boolean removes(String type, String prefix, String field) {
        if (type.contains("Cast$Value")) {
            return list(prefix + "spec").contains(field + ":string");
        }
        if (type.contains("ExtractField$Value")) {
            return !list(prefix + "field").contains(field);
        }
        List<String> included = list(prefix + "include");
        return type.contains("ReplaceField$Value")
                && (list(prefix + "exclude").contains(field) || (!included.isEmpty() && !included.contains(field)));
    }

    private List<String> list(String name) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(settings.getOrDefault(name, "").replaceAll("\\s*:\\s*", ":"));
    }
}

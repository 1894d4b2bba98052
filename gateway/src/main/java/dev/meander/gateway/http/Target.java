package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.base.CharMatcher;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request's path and parameters. Each parameter is read once, so that any left over can be refused. */
final class Target {
    private static final Pattern ABSOLUTE = Pattern.compile("(?is)https?://([^/?]++)/?(.*)");

    private @Nullable String authority;
    private final List<String> segments = new ArrayList<>();
    private final Map<String, List<String>> parameters = new LinkedHashMap<>();
    private final Set<String> known = new LinkedHashSet<>();

    /** With no path, for parameters that come in a body. */
    Target() {}

    /** Splits before it decodes, so an encoded slash stays inside its segment. A plus is a space only in the query. */
    Target(String target) {
        String uri = target;
        if (!target.startsWith("/")) {
            Matcher absolute = ABSOLUTE.matcher(target);
            if (!absolute.matches()) {
                throw invalid("the request's target must start with / or http://");
            }
            authority = absolute.group(1);
            uri = "/" + absolute.group(2);
        }
        int mark = uri.indexOf('?');
        for (String segment : uri.substring(1, mark < 0 ? uri.length() : mark).split("/", -1)) {
            segments.add(decode("the path", segment));
        }
        if (mark >= 0) {
            for (String pair : uri.substring(mark + 1).replace('+', ' ').split("&", -1)) {
                if (!pair.isEmpty()) {
                    int equals = pair.indexOf('=');
                    add(
                            decode("the query", equals < 0 ? pair : pair.substring(0, equals)),
                            equals < 0 ? "" : decode("the query", pair.substring(equals + 1)));
                }
            }
        }
        if (segments.size() > 2
                && (segments.get(1).equals("layers") || segments.get(1).equals("tiles"))) {
            takeFromQuery(2, "layer");
            if (segments.size() == 5) {
                takeFromQuery(4, segments.get(3).equals("indexes") ? "field" : "id");
            }
        }
    }

    /** Most HTTP libraries take the segments {@code .} and {@code ..} out of a path, however they are encoded. */
    private void takeFromQuery(int segment, String name) {
        if (segments.get(segment).equals("-") && parameters.containsKey(name)) {
            segments.set(segment, required(name));
        }
    }

    /** The host and port of an absolute target, as a proxy sends it. */
    @Nullable
    String authority() {
        return authority;
    }

    List<String> segments() {
        return segments;
    }

    /** Those that the path or the parameters name. To be asked before the parameters are read. */
    List<String> layers() {
        return segments.size() > 2
                        && (segments.get(1).equals("layers") || segments.get(1).equals("tiles"))
                ? List.of(segments.get(2))
                : parameters.getOrDefault("layer", List.of());
    }

    /** For one that has come in the body. */
    void add(String name, String value) {
        parameters.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(value);
    }

    boolean has(String name) {
        known.add(name);
        return parameters.containsKey(name);
    }

    List<String> all(String name) {
        known.add(name);
        return Objects.requireNonNullElse(parameters.remove(name), List.of());
    }

    @Nullable
    String optional(String name) {
        List<String> values = all(name);
        if (values.size() > 1) {
            throw invalid(name + " is given more than once");
        }
        return values.isEmpty() ? null : values.getFirst();
    }

    String required(String name) {
        String text = optional(name);
        if (text == null) {
            throw invalid(name + " is missing");
        }
        return text;
    }

    double number(String name) {
        String text = required(name);
        // Many languages print 1e+06, and few callers think to encode a number.
        double number = Text.decimal(text.replace("e ", "e+").replace("E ", "E+"));
        if (Double.isNaN(number)) {
            throw invalid(name + " must be a finite decimal number, not " + Errors.quote(text));
        }
        return number;
    }

    boolean flag(String name, boolean otherwise) {
        String choice = choice(name, "true", "false");
        return choice == null ? otherwise : choice.equals("true");
    }

    @Nullable
    String choice(String name, String... choices) {
        String text = optional(name);
        if (text != null && !List.of(choices).contains(text)) {
            throw invalid(name + " must be " + String.join(" or ", choices) + ", not " + Errors.quote(text));
        }
        return text;
    }

    /** A misspelt parameter would otherwise give a wrong answer, or an unconditional write. */
    void refuseOthers() {
        if (!parameters.isEmpty()) {
            throw invalid("unknown parameter "
                    + Errors.quote(parameters.keySet().iterator().next()) + "; this call takes "
                    + (known.isEmpty() ? "none" : String.join(", ", known)));
        }
    }

    /** Each char of the text is one byte of the request. */
    private static String decode(String where, String text) {
        if (text.indexOf('%') < 0 && CharMatcher.ascii().matchesAllOf(text)) {
            return text;
        }
        byte[] bytes = new byte[text.length()];
        int size = 0;
        for (int at = 0; at < text.length(); at++) {
            int next = text.charAt(at);
            if (next == '%') {
                if (at + 2 >= text.length()
                        || !HexFormat.isHexDigit(text.charAt(at + 1))
                        || !HexFormat.isHexDigit(text.charAt(at + 2))) {
                    throw invalid(where + " has a % without two hex digits after it; write a percent sign as %25");
                }
                next = HexFormat.fromHexDigits(text, at + 1, at + 3);
                at += 2;
            }
            bytes[size++] = (byte) next;
        }
        return Text.utf8(where, Arrays.copyOf(bytes, size));
    }
}

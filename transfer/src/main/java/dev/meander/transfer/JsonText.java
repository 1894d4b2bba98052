package dev.meander.transfer;

import java.io.StringWriter;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.filter.FilteringParserDelegate;
import tools.jackson.core.filter.JsonPointerBasedFilter;
import tools.jackson.core.filter.TokenFilter;

/** JSON values as the text of cells. Numbers keep their spelling. */
final class JsonText {
    /** How MongoDB's Extended JSON writes ids and numbers. */
    private static final Pattern WRAPPED =
            Pattern.compile("\\{\"\\$(?:oid|uuid|number(?:Int|Long|Double|Decimal))\":\"([^\"\\\\]*)\"}");

    private JsonText() {}

    /** Of the value that the parser is on. Leaves the parser on that value's last token. */
    static String of(JsonParser json) {
        JsonToken token = json.currentToken();
        if (token.isScalarValue()) {
            return isMissing(json) ? "" : json.getString();
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = JsonReader.JSON.createGenerator(text)) {
            copy.copyCurrentEvent(json);
            while (!copy.streamWriteContext().inRoot()) {
                if (!json.nextToken().isNumeric()) {
                    copy.copyCurrentEvent(json);
                } else if (isMissing(json)) {
                    copy.writeNull();
                } else {
                    copy.writeNumber(json.getString());
                }
            }
        }
        Matcher wrapped = WRAPPED.matcher(text.getBuffer());
        return wrapped.matches() ? wrapped.group(1) : text.toString();
    }

    private static boolean isMissing(JsonParser json) {
        JsonToken token = json.currentToken();
        return token == JsonToken.VALUE_NULL
                || (token.isNumeric() && json.getString().equals("NaN"));
    }

    /** Of the value at a path such as {@code gps.0}; empty if there is none. */
    static String at(String document, String path) {
        JsonPointer pointer = JsonPointer.compile("/" + path.replace('.', '/'));
        try (JsonParser json = new FilteringParserDelegate(
                JsonReader.JSON.createParser(document),
                new JsonPointerBasedFilter(pointer),
                TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
                false)) {
            return json.nextToken() == null ? "" : of(json);
        }
    }

    /** Runs the reader with a parser that is on the document's first token. */
    static <T> T read(String document, Function<JsonParser, T> reader) {
        try (JsonParser json = JsonReader.JSON.createParser(document)) {
            json.nextToken();
            return reader.apply(json);
        }
    }
}

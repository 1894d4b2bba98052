package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A JSON file that holds a body and its checksum, each at a fixed place. */
public record SealedJson(String member, String what, int newestFormat) {
    private static final JsonMapper JSON = new JsonMapper();
    private static final byte[] END = "}\n".getBytes(UTF_8);

    /** Several times the largest that is ever written. */
    private static final long MAX_BYTES = 64 << 20;

    /** The body must have a {@code format}, from 1. */
    public byte[] encode(Record body) {
        return seal(JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(body));
    }

    /** Throws {@link IllegalArgumentException} if it is damaged, or of a later release. */
    public <T extends Record> T read(Path file, Class<T> type) throws IOException {
        byte[] bytes = Files.size(file) > MAX_BYTES ? new byte[0] : Files.readAllBytes(file);
        int start = seal(new byte[0]).length - END.length;
        int end = bytes.length - END.length;
        if (end < start || !Arrays.equals(bytes, seal(Arrays.copyOfRange(bytes, start, end)))) {
            throw new IllegalArgumentException(file + " is damaged, or is not " + what);
        }
        JsonNode body = JSON.readTree(bytes).path(member);
        int format = body.path("format").asInt();
        if (format < 1 || format > newestFormat) {
            throw new IllegalArgumentException(
                    file + " has format " + body.path("format") + ", and this release reads only 1 to " + newestFormat);
        }
        return JSON.treeToValue(body, type);
    }

    private byte[] seal(byte[] body) {
        String start = "{\"sha256\": \"" + Hashing.sha256().hashBytes(body) + "\", \"" + member + "\": ";
        return Bytes.concat(start.getBytes(UTF_8), body, END);
    }
}

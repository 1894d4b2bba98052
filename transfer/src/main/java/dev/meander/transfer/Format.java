package dev.meander.transfer;

import com.google.common.io.Files;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The kinds of file. */
public enum Format {
    CSV,
    TSV,
    GEOJSON,
    JSONL,
    /** Written as one feature a line, and read like {@link #JSONL}. */
    GEOJSONL,
    /** Written as GeoParquet. */
    PARQUET;

    /** One that may name a format. A date does not, nor do the ten random characters that {@code mktemp} ends a name with. */
    private static final Pattern ENDING = Pattern.compile("(?!\\d+$)[a-z\\d]{1,9}|geo[a-z]+|flatgeobuf|spatialite");

    /** Endings of any text. */
    private static final Set<String> PLAIN = Set.of("txt", "dat");

    /** By the ending of a file's name, before any {@code .gz}. */
    public static Optional<Format> of(String fileName) {
        return switch (ending(fileName)) {
            case "csv" -> Optional.of(CSV);
            case "tsv", "tab" -> Optional.of(TSV);
            case "geojson", "json" -> Optional.of(GEOJSON);
            case "jsonl", "ndjson" -> Optional.of(JSONL);
            case "geojsonl", "geojsonseq", "geojsons" -> Optional.of(GEOJSONL);
            case "parquet", "geoparquet" -> Optional.of(PARQUET);
            default -> Optional.empty();
        };
    }

    /** The ending of a file's name, if it promises other contents than these formats have. */
    public static Optional<String> foreignEnding(String fileName) {
        return Optional.of(ending(fileName))
                .filter(ENDING.asMatchPredicate())
                .filter(ending -> !PLAIN.contains(ending) && of(fileName).isEmpty());
    }

    private static String ending(String fileName) {
        return Files.getFileExtension(fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", ""));
    }

    public static boolean isCompressed(String fileName) {
        return fileName.toLowerCase(Locale.ROOT).endsWith(".gz");
    }
}

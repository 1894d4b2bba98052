package dev.meander.transfer;

import java.util.Locale;
import java.util.Optional;

/** The kinds of file. */
public enum Format {
    CSV,
    TSV,
    GEOJSON,
    JSONL,
    /** Written as one feature a line, and read like {@link #JSONL}. */
    GEOJSONL;

    /** By the ending of a file's name, before any {@code .gz}. */
    public static Optional<Format> of(String fileName) {
        String name = fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        return switch (name.substring(name.lastIndexOf('.') + 1)) {
            case "csv" -> Optional.of(CSV);
            case "tsv", "tab" -> Optional.of(TSV);
            case "geojson", "json" -> Optional.of(GEOJSON);
            case "jsonl", "ndjson" -> Optional.of(JSONL);
            case "geojsonl", "geojsonseq", "geojsons" -> Optional.of(GEOJSONL);
            default -> Optional.empty();
        };
    }

    public static boolean isCompressed(String fileName) {
        return fileName.toLowerCase(Locale.ROOT).endsWith(".gz");
    }
}

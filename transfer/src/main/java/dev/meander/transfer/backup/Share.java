package dev.meander.transfer.backup;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One process's share of the work, and the names of the files of that share of a backup.
 *
 * @param number from 1
 */
public record Share(int number, int of) {
    public static final Share WHOLE = new Share(1, 1);

    private static final int MOST = 1000;
    private static final Pattern FILE = Pattern.compile("(?:([1-9][0-9]{0,3})-of-([1-9][0-9]{0,3})\\.)?"
            + "(?:manifest\\.json|backup\\.lock|part-[0-9]{5})(?:\\.[0-9]+\\.partial)?");

    public Share {
        if (!isValid(number, of)) {
            throw invalid(number + "/" + of);
        }
    }

    /** Reads such as {@code 2/4}. */
    public static Share parse(String text) {
        Matcher match = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})").matcher(text);
        if (!match.matches()) {
            throw invalid(text);
        }
        return new Share(Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2)));
    }

    /** Empty if no backup has a file of this name, even while it is written. */
    static Optional<Share> owning(String file) {
        Matcher match = FILE.matcher(file);
        if (!match.matches()) {
            return Optional.empty();
        }
        if (match.group(1) == null) {
            return Optional.of(WHOLE);
        }
        int number = Integer.parseInt(match.group(1));
        int of = Integer.parseInt(match.group(2));
        return of > 1 && isValid(number, of) ? Optional.of(new Share(number, of)) : Optional.empty();
    }

    String manifestFile() {
        return prefix() + "manifest.json";
    }

    String lockFile() {
        return prefix() + "backup.lock";
    }

    String partFile(int part) {
        return prefix() + "part-" + String.valueOf(100_000 + part).substring(1);
    }

    @Override
    public String toString() {
        return number + "/" + of;
    }

    private String prefix() {
        return of == 1 ? "" : number + "-of-" + of + ".";
    }

    private static boolean isValid(int number, int of) {
        return 1 <= number && number <= of && of <= MOST;
    }

    private static IllegalArgumentException invalid(String text) {
        return new IllegalArgumentException(
                "a share is K/N, with K from 1 to N and N at most " + MOST + ", not " + text);
    }
}

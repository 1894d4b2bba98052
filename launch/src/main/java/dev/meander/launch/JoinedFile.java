package dev.meander.launch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.files.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that says which cluster a server's folder has been in. It outlasts a rebuild of the data beside it. */
final class JoinedFile {
    private static final Pattern CLUSTER = Pattern.compile("in cluster ([0-9a-f]{1,16}),");

    private JoinedFile() {}

    static Path in(Path dir) {
        return dir.resolve("joined");
    }

    /** Only once the data has the cluster for good, or a founder that crashes in between would never found. */
    static void write(Path dir, long cluster) throws IOException {
        if (cluster(dir) != cluster) {
            String line = "This folder has been in cluster %x, so --init founds no other.\n".formatted(cluster);
            Durable.replace(in(dir), line.getBytes(ISO_8859_1));
        }
    }

    /** The cluster that most of these folders of a local cluster name, or 0 if none names one. */
    static long clusterOfMost(Path parent, List<String> folders) {
        Multiset<Long> named = LinkedHashMultiset.create();
        folders.forEach(name -> named.add(cluster(parent.resolve(name))));
        named.setCount(0L, 0);
        return named.stream().max(Comparator.comparingInt(named::count)).orElse(0L);
    }

    /** 0 if the file cannot be read, or is of a release that names no cluster in it. */
    static long cluster(Path dir) {
        try {
            Matcher line = CLUSTER.matcher(Files.readString(in(dir), ISO_8859_1));
            return line.find() ? Long.parseUnsignedLong(line.group(1), 16) : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}

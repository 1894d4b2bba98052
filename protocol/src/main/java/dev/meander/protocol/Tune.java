package dev.meander.protocol;

import java.nio.file.*;

/** Switches for a trial, read from the file that the property tune names. */
public final class Tune {
    public static volatile int k, hold, max, spread, pair, whold, old, x, y;

    static {
        set("");
        String file = System.getProperty("tune");
        if (file != null) {
            Thread thread = new Thread(() -> {
                while (true) {
                    try {
                        set(Files.readString(Path.of(file)).strip());
                        Thread.sleep(200);
                    } catch (Exception e) {
                    }
                }
            });
            thread.setDaemon(true);
            thread.start();
        }
    }

    private static void set(String text) {
        java.util.Map<String, Integer> m = new java.util.HashMap<>();
        for (String pair : text.split("/")) {
            if (pair.contains("=")) m.put(pair.split("=")[0], Integer.valueOf(pair.split("=")[1]));
        }
        old = m.getOrDefault("old", 0);
        k = m.getOrDefault("k", 3);
        hold = m.getOrDefault("hold", old > 0 ? 0 : 150) * 1000;
        whold = m.getOrDefault("whold", old > 0 ? 0 : 300) * 1000;
        max = m.getOrDefault("max", old > 0 ? 16 : 32);
        spread = m.getOrDefault("spread", 0);
        pair = m.getOrDefault("pair", old > 0 ? 0 : 1);
        x = m.getOrDefault("x", 0);
        y = m.getOrDefault("y", 0);
    }
}

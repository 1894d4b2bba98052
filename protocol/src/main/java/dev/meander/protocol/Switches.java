package dev.meander.protocol;

import java.util.HashMap;
import java.util.Map;

/** For measuring only. The variants of the variable SWITCHES take turns of a second, by the wall clock. */
public final class Switches {
    public static final String[] VARIANTS = System.getenv().getOrDefault("SWITCHES", "base=1").split(" ");
    public static volatile int many = 2;
    public static volatile int threads = 99;
    public static volatile int gathered = 4;
    public static volatile int ride = 0;
    public static volatile int share = 1;

    static {
        Thread thread = new Thread(() -> {
            while (true) {
                long now = System.currentTimeMillis();
                Map<String, Integer> set = new HashMap<>();
                for (String pair : VARIANTS[(int) (now / 1000 % VARIANTS.length)].split(",")) {
                    set.put(pair.split("=")[0], Integer.parseInt(pair.split("=")[1]));
                }
                many = set.getOrDefault("m", 2);
                threads = set.getOrDefault("t", 99);
                gathered = set.getOrDefault("g", 4);
                ride = set.getOrDefault("r", 0);
                share = set.getOrDefault("s", 1);
                java.util.concurrent.locks.LockSupport.parkNanos((1000 - now % 1000) * 1_000_000);
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private Switches() {}
}

package dev.meander.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** A bar on standard error or, where nobody watches, a line every few seconds. */
final class Progress implements AutoCloseable {
    private static final int WIDTH = 28;

    private final Terminal terminal;
    private final long startNanos = System.nanoTime();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    /** @param share from 0 to 1, or NaN when the total is not known */
    Progress(Terminal terminal, LongSupplier items, DoubleSupplier share) {
        this.terminal = terminal;
        long period = terminal.interactive() ? 200 : 5000;
        var _ = timer.scheduleAtFixedRate(
                () -> draw(items.getAsLong(), share.getAsDouble()), period, period, TimeUnit.MILLISECONDS);
    }

    double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Such as "1,000 items in 2.0 s (500 a second)". */
    String summary(long items) {
        return summary(items, "item");
    }

    String summary(long items, String unit) {
        double seconds = seconds();
        return Terminal.number(items) + " " + unit + (items == 1 ? " in " : "s in ") + Terminal.decimal(seconds, 1)
                + " s" + (items < 10_000 ? "" : " (" + Terminal.number((long) (items / seconds)) + " a second)");
    }

    static String bar(double share, int width) {
        int filled = (int) Math.round(Math.clamp(share, 0, 1) * width);
        return "█".repeat(filled) + "░".repeat(width - filled);
    }

    private void draw(long items, double share) {
        String line = Terminal.number(items) + " items, " + Terminal.number((long) (items / seconds())) + " a second";
        if (share > 0) {
            line = bar(share, WIDTH) + " " + (int) (Math.min(share, 1) * 100) + "%  " + line;
        }
        terminal.err().print(terminal.interactive() ? "\r  " + line + "\033[K" : line + "\n");
        terminal.err().flush();
    }

    @Override
    public void close() {
        timer.close();
        if (terminal.interactive()) {
            terminal.err().print("\r\033[K");
        }
    }
}

package dev.meander.transfer;

/** Hears what a user should know about a file. */
public interface Report {
    Report NOBODY = new Report() {
        @Override
        public void badRows(long line, long count, String why) {}

        @Override
        public void note(String text) {}
    };

    /** So many rows, from this line on, are not imported. */
    void badRows(long line, long count, String why);

    /** Something was assumed or left out. */
    void note(String text);
}

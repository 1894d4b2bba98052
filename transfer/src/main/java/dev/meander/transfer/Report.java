package dev.meander.transfer;

/** Hears what a user should know about a file. */
public interface Report {
    Report NOBODY = new Report() {
        @Override
        public void badRow(long line, String why) {}

        @Override
        public void note(String text) {}
    };

    /** The row is not imported. */
    void badRow(long line, String why);

    /** Something was assumed or left out. */
    void note(String text);
}

package dev.meander.client;

import java.util.List;

/** The items that a search found, or one page of them: a view over the bytes that the servers sent. */
public final class Answer {
    Answer() {}

    public int size() {
        return 0;
    }

    /** Reads the items without making an object for each. */
    public Cursor cursor() {
        return new Cursor();
    }

    /** Decodes every item. */
    public List<Hit> hits() {
        return List.of();
    }

    /** Decodes every item. */
    public List<Item> items() {
        return List.of();
    }

    /** How many servers the search has contacted, hedges and retries included. */
    public int serversContacted() {
        return 0;
    }

    /** How the search has run, up to this page. Any answer can say; it costs nothing until asked. */
    public Explain explain() {
        throw new UnsupportedOperationException();
    }
}

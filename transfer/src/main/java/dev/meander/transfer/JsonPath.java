package dev.meander.transfer;

/**
 * Where a value is in a wrapper.
 *
 * @param text for messages, such as {@code regions[].stations}
 * @param names the same without its brackets, since converters from XML write a list of one as its element
 * @param last the last of the names
 */
record JsonPath(String text, String names, int depth, String last) {
    static final JsonPath TOP = new JsonPath("", "", 0, "");

    JsonPath member(String name) {
        String step = depth == 0 ? name : "." + name;
        return new JsonPath(text + step, names + step, depth + 1, name);
    }

    JsonPath element() {
        return new JsonPath(text + "[]", names, depth, last);
    }

    /** What the lists of groups under keys of their own share, as {@code north.stations} and {@code south.stations} do. */
    String kind() {
        return "\0" + depth + "." + last;
    }
}

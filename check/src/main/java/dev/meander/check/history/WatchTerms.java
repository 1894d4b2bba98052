package dev.meander.check.history;

import java.util.List;

/**
 * What one watch is of, through all its resumptions.
 *
 * @param search of fences, only its layers count
 * @param fences their shapes, each with its number as its id; none for a watch of the search
 */
public record WatchTerms(long id, Query search, List<Query> fences) {
    public List<Query> zones() {
        return fences.isEmpty() ? List.of(search) : fences;
    }
}

package dev.meander.client;

import dev.meander.geo.Span;
import java.util.List;

/**
 * How a search ran.
 *
 * @param ranges the ids of the ranges that it read
 * @param servers the name of every server contacted, hedges, retries and relays included. Those that were asked for rows
 *     come first, then those that were only pinged as witnesses.
 * @param witnesses those last ones
 * @param covering the keys that cover its area
 * @param requests how many requests it sent
 * @param hedges how many of those were hedges
 * @param chases how many moving items it had to follow
 * @param stages where its time went
 */
public record Explain(
        List<Long> ranges,
        List<String> servers,
        List<String> witnesses,
        List<Span> covering,
        int requests,
        int hedges,
        int chases,
        SearchStages stages) {
    /** Without stages. Programs that were built against 0.6.0 have only this one. */
    public Explain(
            List<Long> ranges,
            List<String> servers,
            List<String> witnesses,
            List<Span> covering,
            int requests,
            int hedges,
            int chases) {
        this(ranges, servers, witnesses, covering, requests, hedges, chases, SearchStages.NONE);
    }

    /** Without witnesses. Programs that were built against 0.4.0 have only this one. */
    public Explain(List<Long> ranges, List<String> servers, List<Span> covering, int requests, int hedges, int chases) {
        this(ranges, servers, List.of(), covering, requests, hedges, chases);
    }
}

# A search asked a former owner

Open. `ShortRunTest#helperThreadsAndLeadersThatSyncFirstMeetFaults` failed promise 5 once, at 58ee420b, beside the rest of the test suite. The test is unchanged, and may fail so again.

A search with `order=` over two ranges contacted n4, n6 and n5, at second 57.9. Its answer was right. Both ranges were on n2, n4 and n6. n5 had held that ground until second 19.8, and had been dead from 41.6 to 55.7, as had n2. It listened again, but was not yet ready.

The other 8,662 traced searches kept the promise. Two guesses are untested:

- The client's route for a sliver of the covering was still that of a neighbouring range on n5. While n5 was dead the client passed it over, and so was never corrected.
- The restarted n5 gave the client routes from its disk.

The record has the servers that a search contacted, but not the routes that it used, so it cannot tell them apart.

## Again

The same test failed the same way at f8140775, so in two full runs of three. This time a search along a route, at second 55.8, contacted n5 for ground that n1, n2 and n3 held. Both searches were ranked ones, which are a small share of all. So look first at how those choose their servers, and at what `meander check` takes for their covering.

# A scan of one layer gave the ids and positions of other layers' items

**Found by** a model testing the grants.

**How it showed.** With the least page, 1,000 scans of `bikes` gave 969 ids of `patients`, each with its position to 2 cm. The cursor of a feed's snapshot held one too.

**Cause.** A page ended when it had read enough, and named the last row that it had read, of whatever layer.

**Fix.** A page ends at a row of the layers asked for. Other rows have an allowance of their own, of 8 MiB or more. If none of the caller's lies in its second half, the page ends at the roundest key of that half.
The allowance is partly random. With a fixed one, a caller could move the start until the end changed, and so find a key by bisection.

A sealed cursor was considered. It needs a key that all servers share, and clients of 0.5.0 read `next` themselves.

The test found the same mistake in listings: a home that is read from the disk ended its page at the next row's key, which is the hash of a name. It now ends at the roundest key before that.

**Test.** `HiddenLayerScenarioTest` looks at every byte that a grant is sent.

**Cost.** A page of a rare layer reads 8 to 12 MiB however small it is, and the next may read up to half of that again.

# After over 16,384 writes in doubt and a restore from old disks, a client saves nothing

**Found by** a model testing the core, on real servers.

**How it showed.** One server started once with its wall clock an hour ahead, which took the version clock along. All servers froze while one client thread had 20,000 writes under way. All disks were then restored from earlier
copies, so the version clock went back. A new client wrote, but every write of the old one failed after its whole timeout with `the write's stamp is ahead of the server's clock`, and its drops failed too.
That was watched for 65 s; by the code it lasts 20 minutes. With 100 writes in doubt, or no clock ahead, the client went on. No data was lost.

**Cause.** `Stamps` lists 16,384 items in doubt. Beyond that it keeps the client's id, so that later writes outrank those that it no longer lists. So its stamps stay an hour ahead, and only writes of listed items carry `outranks_doubt`,
which lets such a stamp pass.

**Fix.** While the list is incomplete, every write carries `outranks_doubt`.

A drop is still refused for those 20 minutes, since it cannot name the writes that it must make stale. It could carry the client's id and highest stamp instead, for every home to keep until the clock has passed that. This would also
end a drop's wait for writes in doubt. It was not tried, for want of time: every home would keep that through splits and recoveries, and inserts have no id to name.
Letting the drop pass when those stamps are over 20 minutes ahead was rejected by reasoning. If the clock leapt forward again, such a write would come after the drop. `ManyDoubtsTest.aLayerIsDroppedAfterMoreThanAreListed` is expected to fail.

**Cost.** The receipts of those writes stay until the clock has passed their stamps.

**Test.** `ManyDoubtsTest.anotherItemIsSavedAfterMore`, which was an expected failure.

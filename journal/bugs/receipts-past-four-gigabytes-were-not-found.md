# Past 4 GB of receipts in one home, a repeat was applied again

**Found by** a model reading the write path. It takes a `memory.mb` of about 50 GB, so it was shown only in a test.

**How it showed.** `KeyReceipts.find` gave nothing for a receipt that lay behind 4 GB of others.

**Cause.** A place of `KeyIndex` had 32 bits for the receipt's address, and a larger one spilt into the bits of its hash.

**Fix.** A place has the ordinal of the receipt's segment, which a repeat then searches. A limit on a home's receipts would have left old folders wrong, and splitting by them does not help one busy item.

**Cost.** A repeat reads through up to 64 KB. A new key reads none.

**Test.** `KeyIndexTest`, whose segments share one array.

# Adds from many clients ran all servers out of memory

**Found by** a model testing the limits, with heaps of 300 MB.

**How it showed.** Clients took turns to add to 3,500 items with large fields. After 91,000 adds, all three servers died together.

**Cause.** An add's receipt keeps all its item's fields, for each client, in the item's row at its home. Rows grew to 40 KB, and every write reads and stores its whole row. So an entry of a few thousand small writes needed over 100 MB, several times, on every replica.

**Fix.** Each replica counts the receipts in rows that have over 2 KiB of them (`ReceiptLedger`). A leader reserves what a write would add to those, within 1/32 of its heap for all its homes, and otherwise refuses it as `overloaded` (`ReceiptRoom`). So whichever rows
an entry names, they are small or within that share. A retry adds nothing, and is always answered.

A limit on each row alone would refuse the one counter that hundreds of clients share. A limit on all receipts would cap ordinary writes, whose rows can simply leave memory.

**What is left.** The count is not saved. A replica that has just started misses the receipts from before, for one retention.

**Test.** `ReceiptRoomScenarioTest.addsAreRefusedWhileTheirReceiptsFillTheirShareOfTheHeap`.

**Cost.** A leader decodes each write's row once more, and replicas go through its receipts. That was not measured. With a heap of 4 GiB, such rows can hold about 90,000 receipts of the largest size.

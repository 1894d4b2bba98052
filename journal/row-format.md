# One row from the log to the reply

## The problem

An item had four forms: fields of a message in requests and logs, a row on the disk, [packs](packs.md) of offsets in a block, and other packs in a reply, with ids joined and UUIDs unpacked.
Copying rows into a reply and encoding it took 10 of a query's 55 µs.

## The choice

**The row that checkpoints have always had is the one format** (`Rows`): a head of position, version, lengths and id, then the value, then the attributes. Logs, checkpoints, snapshots, the history and
backups hold exactly those bytes. A client's write is still a message, of which its server makes the row. So nothing that is stored changed, and no stored format needs a version.

A block and a reply (`RowGroup`) hold the same bytes, with two differences:

- **All heads lie together, then all values, then all attributes.** A reply that leaves out values is still a bulk copy, and a client that ranks by distance reads dense bytes. It costs a second copy for each run of rows.
- **A UUID at the end of an id takes 16 bytes.** It is packed once, as it enters its block, and stays so on the wire. A flag in the id's length says so.

One bit of the lengths is kept free, to say that a shape's outline precedes the value.

| Option | Why not |
|---|---|
| Whole rows back to back, in blocks and replies | One copy for a run. But a reply without values then costs a cache miss and a copy for each row, which [was four times slower](columns.md). |
| A header of 25 or 26 bytes, with short lengths | It saves 1% of a copy. Every reader of stored rows would need both forms for ever, and a way back during a roll. |
| Packed UUIDs in logs and checkpoints too | The same cost, for 8% of the disk. A name's hash is of its text, so each replica would unpack it again. |
| Keeping packs, and only adding columns to search | No new reply, and fewer bytes for short ids. But four copies for each run, a loop over its rows for ids and for lengths, and a repacking when a row falls outside its block's ranges. |
| Unpacking UUIDs in the server, as before | 4 ns a row there and 20 bytes on the wire, whether or not the caller reads the id. |

## What it costs

| Bytes | Packs | Rows |
|---|---|---|
| A copy in memory, with a UUID and a value of 131 bytes, home included | 232 | 247 |
| In the index alone, with the bench's short ids: just loaded; after a million writes | 169; 181 | 193; 194 |
| An item in a reply with its value, short ids | 166 | 173 |
| Without its value: short ids; UUIDs | 25 to 28; 54 | 41; 44 |

The first row is from heap histograms of one server with 5 million items, which differed by 14.5 bytes an item; 232 was measured with 15 million. Packs grew with writes, since one new version widened every row of its block.

So **a reply without values is half as large again where ids are short and alike**, and a fifth smaller with UUIDs. [Flat blocks](flat-blocks.md) has the times.

`Cursor.bytes()` shows an id's text and its value in one array. For a packed UUID it now copies both, when it is asked.

## The last release

`Version4Rows` translates at the edge: a server turns row groups into packs for a link of version 4, and a client turns packs into row groups. Nothing else knows packs. The packs that it writes have whole fields and no prefix,
so that it needs no pass to find their ranges.

On real processes with 5 million items, the new client read from a server of 0.6.0, the new server opened that server's folder, and the client of 0.6.0 read from it. Each ran the peak mix for 4 s, with about 950 answers checked and none wrong.

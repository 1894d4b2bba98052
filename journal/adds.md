# Adding to a field

Sixteen callers who each read a counter and write it back under `if_version` need about 3,000 tries for 200 decrements. Fields lie on the ground, and the order of writes is made at the home.

| Where the sum is made | Verdict |
|---|---|
| On the ground, when it applies the patch | Saves a commit where there is no condition. But a logged change cannot be refused, so a text or an overflow would still need a look first. Recovery, which replays steps on older rows, would need rules for a step that depends on what it finds. |
| By the home's leader, from the fields that its check brings back | Chosen. The log holds an ordinary patch, so steps, recovery and the feed are unchanged. The fields come back as a forwarded item does. |

Only the second was built.

## What a retry is told

The receipt already kept a retry from adding twice. But the reply has the fields, and the first plan gave a retry those that its own check had seen. If another caller had added in between,
both would have been told the same number, which is wrong for anyone who draws tickets. Leaving the fields out would have made every caller handle a rare case.
So the receipt of an add keeps them. They lie in a map beside a page's receipts, which plain writes never create.

The client folds moves that insert their item, and an upsert that adds looked like one. It is never folded now.

## Upserts and conflicts

`orInsert().where(...)` fails on a missing item, as the docs of 0.4.0 say. So `upsert` is a flag of its own. It is sent only beside a condition, and a plain upsert thus works before the upgrade.

The item of a 409 could have come from the check. But version conditions make no check, the value would travel through the home, and a caller who may only write would learn it.
The client reads it afterwards instead, and only for `writeOrRead`, which the gateway uses. It may therefore be newer than the state that refused the write.

## Cost

On a shared machine, with three servers and a gateway on eight cores, over HTTP and in turns:

| | With `add` | Without |
|---|---|---|
| 200 decrements by 16 callers, four runs | 200 tries; 2.4, 0.9, 0.6 and 0.6 s | About 2,995 tries; 11.1, 6.8, 5.0 and 5.3 s |
| One patch of a field, median | 3.3 ms | 3.2 ms |
| A batch of 5,000 on different items, median | 136 ms | 111 ms |

One item takes about 300 adds a second, since each is three commits in a row. Waiting adds could share those, which was not tried.

# An add counted twice under one `Idempotency-Key`

**Found by** a model testing files and HTTP.

**How it showed.** Once the key was sent in quotes, as the IETF's draft has it, and once bare. Once a batch was sent again with one more write in front.

**Cause.** The quotes stayed in the key. A batch's writes get their keys from their positions.

**Fix.** The header is unquoted. Each add of a batch with the header follows a guard (`KeyedBatch`), which records the add's position under a key that goes by the item.

| Option | Verdict |
|---|---|
| Keys by item and occurrence, in place of position | The simplest, but a batch that a gateway of 0.7.0 began and a new one repeats would count twice, and a roll is just when replies are lost. |
| The same, with the former key sent along | Needs a new field, and still fails when the old gateway gets the repeat. |
| One receipt for the whole batch | It belongs to no item, so callers that use one key for different items would collide. |
| A guard before each add | Chosen. The adds keep their keys, and servers need nothing new. |

**Cost.** Such an add takes two writes and two receipts. Writes with keys of their own, as the Python and TypeScript clients send, pay nothing. A quoted key that an old gateway has seen is another key at a new one.

**Test.** `RequestKeysOverHttpTest.anotherBatchUnderTheSameHeaderAppliesNoAddAgain` and `aQuotedKeyIsTheSameAsTheBareOne`.

# Behind nginx with its defaults, a put or a drop was made twice

**Found by** a model testing what Meander assumes of other software.

**How it showed.** A gateway died after saving, and nginx sent the `PUT` or `DELETE` to the next. A saved put got 409, and a put and a drop undid later writes. Batches over 1 MB got 413.

**Cause.** HTTP calls those methods idempotent. Nobody can tell a repeat without a key from a new write.

**Fix.** Both clients send puts and deletes without keys by `POST /v1/batch`, name their drops, and keep batches under 1 MiB. A delete whose key a header would not keep, such as `"k "`, goes by batch too. The manual has settings for nginx, which a test reads from it. Sending keyed puts by batch as well was rejected: a batch waits in an overload, where a single write is refused at once. A key alone is not enough either: if nginx's repeat of a saved put is refused, the caller hears only that. So a passing refusal of a `PUT` or `DELETE` with a `Server` or `Via` header, which no gateway sends, counts as a doubt.

**Cost.** Without keys, a conflict's item takes a second request. Behind any proxy, a put or delete that an outage refuses until the timeout ends as `outcome_unknown`.

**Test.** `test_nginx.py`, with a real nginx, and TypeScript's test that no write without a key has such a method.

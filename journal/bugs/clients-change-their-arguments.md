# The Python and TypeScript clients sent other data than they were given

**Found by** a model testing the clients and connectors, and one testing plain daily use.

**How it showed.** A TypeScript repeat sent what the caller's object held by then. An `ArrayBuffer` was stored as `{}`. Python sent `str()` of an `Enum`, a set or bytes as a name, and `None` as the item `-`. `2.0**60` came back as another whole number. `layer=[]` searched all layers. A GeoDataFrame's `crs` was ignored.

**Cause.** Arguments went to httpx and to JSON as they came, once for each attempt, and those convert what they do not know.

**Fix.** Each client has one place that turns arguments into a request when the call is made, and refuses by type what it cannot send exactly: `arguments.py`, and `requests.ts` with `json.ts`. A whole double is sent with all its digits. A GeoJSON's own `crs` is left for the gateway to judge.

**Cost.** Ids that are numbers or UUID objects, and valid dates, were converted and are now refused.

**Test.** `test_arguments.py`, and TypeScript's tests of bytes, of a large double and of what a repeat sends.

# Clients for Python and TypeScript

## The problem

Most of a platform's teams had only raw HTTP, where the easy way is the wrong one. A plain retry booked 220 slots for 200 bookings. `fetch` lost the id `..`, `JSON.parse` rounded 64-bit numbers, and a watch ended with its gateway.

## Options

| Option | Verdict |
|---|---|
| Generate them from the OpenAPI description | No. The value is in what it cannot say: keys, doubt, failover and resuming. |
| Speak the servers' own protocol | No. Routing, witnesses and chases would be written three times. A gateway does that already. |
| Send every write as a batch of one | One path less, but a conflict loses its item, and a gateway's metrics would show only batches. |
| Python with and without `asyncio` | Only without. The two would be copies of each other, or generated. |

## Rules that a plain retry loop gets wrong

- **Doubt stays.** If one attempt's reply is lost and the next is refused, the refusal does not say that nothing happened. Only an outcome that is recorded under the key ends the doubt.
- **A batch sends one write of an item at a time.** Otherwise the repeat of a refused write would undo the one after it. A batch of 1,000 writes of a single item therefore takes 1,000 requests.
- **A delete's conditions go in the query,** since a proxy may drop its body.
- **A silent gateway is left after 3 s, and the limit doubles.** A fixed limit would either hold calls at a paused gateway for long, or never let a slow count end.
- **NaN is refused.** JavaScript writes it as `null`, which in a patch removes the field.
- **A wrong base URL is a 404 too.** `get` must not take that for a missing item.

npm installs from git only what has its `package.json` at the repository's root, so it lies there.

## Cost

Processor time of the calling process, in one run on a busy machine. "Bare" is the same request by the HTTP library, with only its JSON parsed. Items have a value of 100 bytes and two fields.

| | Python | Bare | TypeScript | Bare |
|---|---|---|---|---|
| A search for 10 items, ms | 1.2 | 1.0 | 1.9 | 1.1 |
| For 1,000 | 4.8 | 4.9 | 4.0 | 4.6 |
| For 100,000 | 590 | 500 | 650 | 530 |
| A write of a large batch, µs | 20 | | 27 | |

Most of it is the HTTP library's and the JSON parser's. TypeScript uses the exact parser only for a reply that has a number of 16 digits or more. 100,000 items go into GeoPandas in 0.2 s.

Neither client has been run in a browser.

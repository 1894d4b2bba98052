# Where the manual contradicted itself

A model that listed the promises of 0.5.0 found 32 places where two pages disagreed. Another listed what the product assumes of other software. We settled each by reading the code.

**One page was simply wrong, and is corrected.** These were: the version of a folded put; when a client goes back to an older map; how soon the live map shows a write; which restores end a cursor; what layers that nobody follows cost;
the limits of 32 conditions and 256 comparisons; what the read token allows; what makes a write safe to repeat; a conditional patch of a missing item; how many fences fit in a body; which searches must end within the retention;
the share of the heap for ranges; what `memory.mb` bounds; which settings may differ; how long `import` waits at a barrier; the exit codes; which old commands keep working; what exit 0 of `import` means; and which ranges a full disk stops.
The one that could do harm said that any condition makes a write safe to repeat. With `where=slots>0`, a repeated `add` counts twice.

**The stronger statement was not kept.**

- A revoked token works at a gateway for up to a quarter of a second after `revoke` returns. Servers do not know their gateways, so the command cannot wait for them.
- A large grid asks every home, though a query needs none. It falls back to its own ground if one is silent, so this costs time and never an answer.
- One range may go past `memory.mb`, since an entry that is logged must be applied.

**The other page described an open bug.** The promise stays, and [the known issues](../docs/known-issues.md) have the bug: surges, a zone's restart, a restart of all, a barrier that outlasts its time, a needless `--salvage`, a torn log, and a disk that stays full.

**Other software.**

- A browser's `EventSource` sends no token and no body, and a browser opens six connections to a host. The manual now says what to use instead. A token in the URL would end up in logs.
- MapLibre needs `promoteId` for hover and selection. The example has it now. We did not run it.
- A field of another type meets neither a comparison, its `NOT`, nor `IS NULL`. Changing that would change the answers of released programs, so the manual says it.
- [The Kubernetes manifest](bugs/kubernetes-may-crowd-a-zone.md) does not ensure three zones.

Two examples in `docs/items.md` failed when run in order. One patched a locker that nobody had put. The other's condition named a field that the earlier put had not given.

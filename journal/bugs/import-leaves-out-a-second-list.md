# A second JSON list without ids or numbers was left out in silence

**Found by** the manual, which admitted it. A model that listed the known bugs judged it fixable.

**How it showed.** `"planned": [{"name": "Nord", "street": "..."}]` beside a list of items gave exit code 0 and no word. So did a list of `"lat,lon"` texts inside an item.

**Cause.** A list was reported only for what was known to look like an id or a position.

**Fix.** Every other list of objects or rows is reported, and so are objects of one shape under keys, unless a name such as `links` or `meta` marks them as about the reply. `--items` or `--skip` settles it.

[This had been rejected](../import-refusals.md) because ordinary replies have links and facets. But a gap in a list of harmless names costs a flag, and the other gap cost items.

**Cost.** A reply with such a list under another name now exits 8, with its items saved.

**Test.** `LeftOutItemsTest`.

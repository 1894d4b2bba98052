# What an import refuses

## The problem

`import` exited 0 with items left out or misplaced, in eleven kinds of file: a list under other names, items keyed by id, items inside items,
one id in two lists, a side in a column with an unknown name, `(DDW)`, `(GCJ-02)`, a row cut off inside a number, and more. Eight earlier bugs in
this journal were of the same kinds. Each fix had listed one more bad thing: another spelling of west, another shape of group. Whatever was on no list passed.

## Options

| Option | Result |
|---|---|
| Go on listing bad cases | The grammar for headings had reached 190 lines, and still passed any word that it did not know. |
| Account for every byte | A study's prototype refused 75 of the 126 inputs that the tests load, and all nine typical API replies. |
| Require `--items` for any wrapper | Exact and tiny, but it breaks GBFS and most replies, which loaded with no option. Not built. |
| Account for what could be an item or move a position (chosen) | Below |

The choice turns the lists around. What is known to be harmless is listed, and the rest is refused with an option that settles it. A gap in
such a list costs a user one flag, where a gap in the old ones cost data.

## JSON

One walk visits every value. A list with a positioned element is a list of items. Anything else that may have a position, or is listed with an
id, is an omission. Omissions climb to the nearest value that holds items and are reported there, by path, so 5,000 lists make 20 messages.

The old reader had three paths: for the first object, for objects held as text, and for streamed wrappers. They disagreed, and the second held
nested lists whole. Now each value is read ahead into a tree of at most 20 MB, and one that does not end by then is streamed. 1.5 million items in a
list inside an element ran out of a 128 MB heap before, and now pass in 64 MB. A spool file was the other design; it needs disk, and still a rule for when to give up.

Wrong guesses:

- "A lone `center` or `location` is exempt" is not enough, since `[{"name": "b", "center": {...}}]` then vanishes. Such a position is only marked, and
  loses the mark when it turns out to be in an element, or one of several.
- Two fractions in the range of degrees also describe timings and prices. Pairs below 1 are exempt, and inside an item the pair must lie within 10 degrees of it.
- Two lists that share an id need not have two paths. Each group of `towns[].stops` may number from 1, so a list is each array. Ids are logged in
  8 bytes, and go into a hash table only when a second list starts. At the limit the import stops rather than stop checking.

## Sides, datums and short rows

Refusing a row for any unused cell that says S would refuse sizes and winds. A column is judged instead, by the share of its cells that are sides
of one axis. A stream cannot see a column, so rows wait from the first doubt until 1,000 more have been read. A small file thus saves nothing
before it stops. The same queue serves a `--field-column` that no JSON row has had yet.

Names of columns mislead both ways: `Datum` is a date in German, `crs` a station's code in Britain, and a column of `SE` is Sweden. Those three are exempt.
A Spanish column of S and N, yes and no, cannot be told from sides, and needs the flag. Generated variants showed that bad rows must be counted too, or a file's
only good rows may all be of size S.

A file cut off inside a last column that is a coordinate still passes. Comparing its decimals with the other rows' was considered, but
`-33.8688,151.2` without a final line break is ordinary.

A "Total" row is known by its label together with its sums. The label alone would refuse a petrol station, and so an export.

## Costs

The importer grew by about 900 lines, where it was meant to shrink. Headings lost 110 lines. The JSON search did not shrink, since it now also looks inside
items and compares lists. The rest is new: seven options, typed fields, paths into cells, binary points and the names of other formats.

Every unused cell is now looked at. With `--dry-run` on 1.5 million rows, one run each, on three cores of a busy machine:

| File | 0.4.0, CPU seconds | Now |
|---|---|---|
| The five plain columns | 5.0 | 4.4 |
| CSV with five unused columns | 4.4 | 6.9 |
| Plain JSON Lines | 5.3 | 5.4 |
| GeoJSON with a nested object in each feature | 7.2 | 10.5 |

Remarks that the old grammar passed, such as `(e.g. -71.06)` and `(NAD83)`, now need `--assume-wgs84`.

## A second set of files

A model that had not written the code made 90 new files of the same kinds. These passed with something misplaced or left out, and no longer do:

| File | Rule |
|---|---|
| Signs or unknown words for sides (`+` and `-`, `ю.ш.`, `is_west`) | A column that its name or its place ties to a coordinate is in doubt whatever it says. A dash counts once its column has had a plus. |
| An unlisted datum under `LatLongDatum` or `Sistema de referencia`, or in a title | More names count as names for systems, under which only WGS 84 passes. |
| `West Longitude`, `lon oeste`, `-lon` | Headings use the same words as columns of sides. |
| A second list in projected metres, or as JSON inside a text | It is reported. Only elements of lists count, since `{"total": 50000, "offset": 20000}` is ordinary. |
| Two stray quotes in CSV, which made one row of three | The row is bad if its lines are rows by themselves. |
| A `--field-column` that no row of a long JSON file has | The file is read beforehand, until a row has it. |

Spanish yes and no, streets' directions and English regions were refused as sides. Numbers that have signs of their own now clear such a column, unless it is tied to them.

A wrong guess: any name with `lat` before `datum` seemed safe to take for a system's, but that is also the German `Installationsdatum`. `flat_ref` was likewise taken for `lat_ref`.

Reporting every other list of objects was considered, and would refuse the links, facets and warnings of ordinary replies. So a list with neither an id-like name nor
numbers passed, [until 0.6.0](bugs/import-leaves-out-a-second-list.md). These still do: a side in an unknown language under an unrelated name, an unlisted datum under such a name, and a row that is cut short in the middle of a file.

A profile put the cost of unused cells in patterns, and in names that were simplified again for every row. What a name tells is now remembered, and a cell's first
characters decide whether a pattern is tried. CPU seconds of `--dry-run` on a million rows, three alternating runs each on three cores of a busy machine:

| File | 0.4.0 | Before | After |
|---|---|---|---|
| CSV with five unused columns | 3.2, 4.0, 4.2 | 5.8, 6.9, 7.0 | 4.0, 4.7, 5.0 |
| GeoJSON with a nested object in each feature | 5.8, 6.8, 7.8 | 8.7, 10.1, 11.0 | 7.9, 8.2, 8.3 |

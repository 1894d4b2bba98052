# Filters with OR, IN and NOT

"Open now, in five categories" took ten searches and a merge, since conditions could only be joined by AND. A filter was then a conjunction of
alternatives, made for [values of several types](conditions.md). The options below were weighed by argument, and only the chosen ones were built.

## The form

| Option | Verdict |
|---|---|
| Multiply out to the existing form | No change on the servers. But `a AND b OR c AND d OR ...` with n pairs gives 2^n clauses, and opening hours have just that shape. |
| Postfix code with a stack | Linear, but it makes every comparison for every row and block. |
| A tree on the wire, run as comparisons with two forward jumps each, as packet filters are | Chosen. A row follows the jumps. A block keeps one word of rows for each comparison, and skips those that no row reaches. |
| The jumps themselves on the wire | Saves linking them. But a server could not cheaply know that the program has no negation, which the index relies on. |

The parser pushes NOT down to the comparisons, which gives SQL's three-valued logic without a third value: a missing field meets neither `a > 1` nor `a <= 1`.
With no negation left, a comparison that holds never counts against a row. So a summary may answer "perhaps" with true, and a row that its sketch leaves in doubt
takes the true branch and is read only if it reaches the end. The simulator's model has the third value and a real NOT, and agrees.

`IS NULL` broke an assumption in three places, that an item without fields matches nothing: the test of a row, a block without attributes, and a node without a summary.

CQL2 also lets `\'` stand for a quote. That is left out. A program that doubles its users' quotes would be open to injection by a text with a backslash before one.
GeoTools has a parser, but would bring its whole feature model into the client.

A server of 0.4.0 gets only a search's plain comparisons, and the client tests the rest. The code that narrowed a write's alternatives would have dropped parts of a nested filter, so
such a write is refused until the upgrade. Both were tried on three real servers of 0.4.0.

## Cost

On a shared machine, with three servers and a gateway on eight cores and a million shops, over HTTP. The variants ran in turns. Medians in ms:

| | None | `n>=88`, 12% match | `kind=k1`, 5% | Five kinds and two time windows, 12% |
|---|---|---|---|---|
| Nearest 10 | 0.43 | 0.45 | 0.45 | 0.50 |
| Count in 2 km | 5.0 | 3.1 | 2.8 | 3.9 |
| Nearest 10 in the index alone, in µs (`FilterBenchmark`, one run) | 7 | 13 | 24 | 25 |

So a call with nine comparisons costs 1.1 to 1.4 times one with a single condition. In the index alone it is 1.9 times a numeric condition that matches as much.
An `IN` is linear in its values: 250 of them, of which 2% of the rows meet one, take 290 µs. A set of codes would mend that if such lists prove usual.

Single conditions were timed before and after, twice each: 11.0 and 10.8 µs against 14.3 and 12.3 where 30% match, and 18.6 and 24.2 against 22.9 and 18.2 where 2% do.
Searches without any condition varied as much, so this shows no change, and would not show one of a tenth.

## Under the simulator's faults

The simulator's searches had `AND`, `OR`, `NOT` and `IS NULL`. Nothing had `IN` or `BETWEEN`, no write had a filter, a watch had only `s IS NULL`, and nobody called `searchAll`.
Drawing those in every run would have changed each seed on record, and a scenario of their own would have needed its own judge. So seeds from 1000000000000 on draw them, and the usual checks judge the answers.
Runs that mix two builds leave them out, since some filters on writes are refused before the upgrade.

The first 200 such seeds passed, with 12,797 answers of `searchAll`, and 33,112 visits that watches and fences owed.
Two planted bugs were each tried on the first six: a `BETWEEN` that takes only its lower end failed five, and results of `searchAll` in reverse order failed four.

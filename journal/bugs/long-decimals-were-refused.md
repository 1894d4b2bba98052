# Decimals as SQL and Python print them were refused

**Found by** a model testing upgrades.

**How it showed.** A put with `33.3333333333333333`, or with JavaScript's `100000000000000000000`, worked on 0.4.0 and got 400 on 0.5.0. So did `where=parcel=00340434161094015902123`.

**Cause.** The rule that protects ids from rounding was applied to every number, though nobody expects a fraction to be exact. And a condition was refused if any of its readings failed, even where the text was meant.

**Fix.** A fraction becomes the nearest double. Only what may be an id is refused, unless it is how a double is printed. With `=` and `!=`, digits that no number holds are a text: no field can have that number, so the answer is right. My first version let `18446744073709551615.0` through as a fraction, which the old test caught.

`import` had relied on that refusal to keep a cell as a text. A model that tried to break the fix found 13 of 100,000 ids of 20 digits turned into doubles. A cell now has the old rule, under a name of its own.

**Cost.** `1.0000000000000001` is stored as 1. As a JSON number, about one id of 20 digits in 8,000 passes as a double, while the rest are refused.

**Test.** `FieldsTest.numbersAreHeldExactlyOrRefused` and `digitsThatNoNumberHoldsStillFindTheirText`.

# Exact numbers, and conditions that mean what they say

Plain use got wrong answers with status 200. `user=9007199254740993` matched ...992, because every number was a double. `user=12345` missed the text
"12345", and `DELETE ?where=user!=12345` deleted that item, because a value had one guessed type. `battery==80` compared with the text `=80`.
The options below were weighed by argument; only the chosen ones were built.

## Which numbers are held

A field has a new tag for 8-byte whole numbers, used from 2^53 on. Java gets a `Long` there and a `Double` below, so programs that cast small
numbers to `Double` keep working. Giving every whole number as a `Long` would have broken all of them.

"Refuse what cannot be held exactly" cannot be taken literally, since 0.1 is no double.

| Rule for a decimal that is no 64-bit whole number | Verdict |
|---|---|
| It must be the double's shortest spelling | Refuses `0.10000000000000001`, which `%.17g` prints for 0.1. |
| The double must agree with every digit given | Takes that, and `%.20f`. But some printers give 17 digits that round-trip without being the nearest. |
| Up to 17 digits, or agreement with every digit | Chosen. |

Two more cases are refused. A fraction whose double is whole, such as `9007199254740992.5` or `1e-999`, would equal a number that it is not. Plain digits
beyond 64 bits are an id: a double holds one unsigned id in 2,048, and taking just those would be a trap.

The index still works on doubles. Rounding keeps the order, so only ties are in doubt. A sketch already reads the rows that tie. A summary did not:
with one row at 2^53 + 1, its greatest number equalled 2^53, and it ruled the row out for `> 2^53`. It now widens a large constant by one step each way.

## A value of several types

| Option | Verdict |
|---|---|
| A new kind of entry that holds a text and a number | Sketches, summaries and the comparison would each need a third case. |
| Let a number in a condition also match its usual spelling as a text | No change to the wire, and old gateways would gain too. But it changes what old clients' typed conditions mean, and `1.50` has no usual spelling. |
| Alternatives: `user=12345` is `user = 12345 OR user = "12345"` | Chosen. One flag on the operator joins a comparison to the next. |

`!=` needs no alternative: it is both comparisons, since a field of another type meets `!=`. A filter is thus a conjunction of disjunctions, which
`IN` and `BETWEEN` fit as it is, and the index evaluates it without knowing about types.

A surprise followed from the rule: `battery>30` now finds the text "unknown", which comes after "30". The simulator's model had the old rule, and 210 of 300
seeds failed at once. It now sends typed conditions. `meander check` sends texts, and its judge has the new rule.

Quotes take no escapes. With JSON's, `path="C:\temp"` would silently hold a tab. The price is that `a="x" AND b="y"` begins and ends with a quote, and needs a refusal of its own.

## Beside 0.4.0

An old reader takes the new tag for an entry without content, and reads on in the middle of the number. So no long may reach it: servers take none
before cluster version 3, look through each reply to an old link, and backups have format 2.

The first plan used the new tag only for numbers that no double holds. Using it for all from 2^53 on has a better property: a large whole *double* in a request
can then only come from an old client, which may have rounded it, also through a relay. After the upgrade that is refused. Otherwise an old gateway's
`DELETE ?where=user!=9007199254740993` would have deleted that very user's item.

Old servers cannot evaluate alternatives. Refusing would fail every `battery>30` during a roll, so such a server gets the one reading that its own clients send.
The first plan chose by the cluster version that the client had last heard, but an idle client would then send the old form once after the upgrade. It goes by the link's version instead.
A write's condition is logged at the ground, so the home drops the alternatives until the upgrade.

All of this was tried with real 0.4.0 servers, gateway and commands, at each stage of a roll of three servers. `docs/upgrades.md` has the table.

### Both readings before the upgrade

That left `user=12345` missing the text on old servers, and in every write until the upgrade. Only the client can mend both, since the server may be of 0.4.0.

| For a search | Verdict |
|---|---|
| One search for each reading, and their union | Keeps the servers' index at work. But k fields take 2^k searches, and an item whose field changes its type between two of them is missed. |
| Leave the clause out, and test the rows in the client | Chosen. It is one reading at one instant, for any filter. A nearest N goes by widening circles, as after a server has given up. It costs as much as the search without that condition. |

The end that widens a request marks its reply, so that it also holds through a relay.

| For a write | Verdict |
|---|---|
| The home asks the ground about each reading | No help while the home's leader is of 0.4.0. |
| After a conflict the client reads the item, and sends the write again with the readings that the item meets | Chosen (`ConflictCheck`). Each attempt is stricter than the condition, so none is saved wrongly, and a conflict is reported only for a state that was read. |

On three real servers of 0.4.0, their own gateway found one of three items and refused the patch. The new one found all three, and saved it.

## Cursors

A cursor now starts with a fingerprint of the centre, area, layers and conditions. It is checked when the search runs, since `after` may be called before
`layers`. Its first byte would be a latitude of over 10^303, so 0.4.0 refuses it and does not misread it.

## Refusing, where meaning was possible

`layers(List.of())` could have found nothing, and `PATCH {"value": null}` could have emptied the value. Programs written for 0.4.0 pass the first for
"all" and the second for "unchanged", so either would have silently changed what they do. Both are refused.

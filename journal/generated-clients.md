# A field's type in openapi.json

## The problem

A field is a number, a boolean or a text, and `openapi.json` said so with `oneOf`. Every reply passed the check against it. But a generated Python client read 2^62 + 1
as a double, without a word, and refused the `null` that removes a field. Only driving real clients showed that.

## Options

The clients are those of openapi-generator 7.27, against a real gateway. A blank was not tried.

| A field's schema | Python | TypeScript (fetch) | Java (`native`) | Java (default, Gson) |
|---|---|---|---|---|
| `oneOf` number, boolean, string | Rounds large numbers; refuses `null` | Works | Could not read fields, in 0.4.0 | |
| `anyOf` number, integer, boolean, string | Works | `null` does not compile | Writes the text `"12"` back as the number 12 | Works |
| **No type** | Works | Works | Works | Rounds past 2^53 |

No schema suits all four. A text of digits is far more common than a whole number past 2^53, which JavaScript rounds in any case. So a field has no type, and each language's own JSON parser decides.
The price is that the tests' check of replies no longer says anything of a field's type.

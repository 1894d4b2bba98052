# An export by 0.6.0 had shapes as points

**How it showed.** The command of 0.6.0 exported a small layer with exit code 0, and each shape in the file was a point. Its exports of large layers were refused, as they should be.

**Cause.** The first guess was that such an export is a search. It is not: it lists the layer's names at their homes, and fetches each item from the ground. Servers turned a fetched shape into its point, for the sake of gets and of searches that chase a moving item.

| Option | Verdict |
|---|---|
| Have the home refuse the listing | A home does not know which of its items are shapes. |
| Refuse every fetch of a shape | Searches would fail now and then, when they chase one. |
| Mark the places of listings only | An export falls back on a plain get when an item has moved, so a moving shape would still come as a point. |
| **Mark every place that a home names** | Chosen. The old client sends a place back with the fields that it does not know, and makes a chase's place itself. |

**Cost.** A get of a shape by 0.6.0 is now refused, unless it asks for no value. A program that got a shape and put it back would have lost the geometry too. A search is refused if it chases a shape that has changed once more since its note.

**Test.** `Version4ShapesTest`.

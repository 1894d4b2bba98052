# A put to sound ground is refused with a later put of its item

## Found by

A model testing the clients.

## How it showed

A ground range had no majority. Of three puts of one item in a batch, only the last went to that range. The second was refused as `unavailable` too. The refusal is true, and nothing saved is lost.

## Cause

`PendingWrite` folds queued puts into the last whatever their destinations, and gives that one's refusal to all.

## Fix

When a folded put is refused after its tour of the home's replicas, the newest earlier put that needs other ranges is taken out and sent by itself, with those before it still folded into it.

Folding only within one ground range was the other option, and was not built. It would slow a busy item that crosses a border in every healthy cluster, to mend a case that needs an outage.
The fear that unfolding slows refusals when the home is down was wrong for a home that the client knows to be out of reach: its lane refuses all at once, without a tour.

## Cost

If the item's present ground is what is down, each change of destination among the folded puts costs one more refusal. A put with under 0.1 s left shares the refusal, since sending it could leave it in doubt. That was a second, until homes [handed writes back in time](short-timeouts-give-wrong-reasons.md).

## Test

`FoldedPutScenarioTest`.

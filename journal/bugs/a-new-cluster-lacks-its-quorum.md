# A new cluster refuses writes for want of its quorum

This is open.

## Found by

The simulator, with seed 9300537 at d5243b45.

## How it showed

Two seconds after a cluster of seven was founded, with no fault, a range refused writes because its leader reached fewer than half of the servers.

## Cause

By reading: [writes need word from half of the servers](cut-off-servers-go-on-after-recover.md), and servers count towards that half from the moment that they are listed, before a leader has had time to hear from them.

## Fix

None was attempted. Left to try: a write waits while the leader asks those servers, and is refused only if they stay silent.

## Cost

None.

## Test

None but that seed.

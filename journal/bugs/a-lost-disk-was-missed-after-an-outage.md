# A disk that had long been replaced was missed after a loss of power

**Found by** seed 20270118903 on a7183b2d.

**How it showed.** Six servers lost power, and one stayed dead. Another waited for `vouch`.

**Cause.** A starting server counts every server whose state has changed since its disk stopped, since that may have recorded a pair meanwhile. The dead server's zone-mate had an earlier, replaced disk. That was struck off a second before
the outage, which is less than the seed's `checkpoint.ms`. So two servers seemed to be away.

**Open.** The cause is read from the seed's trace. We tried not counting a disk that was already listed as replaced, and has only been struck off since. `OldDiskScenarioTest` and `HiddenWritesScenarioTest` passed with that.
It was left out, since it changes a rule for old copies and had not been run on real processes. It has no test yet.

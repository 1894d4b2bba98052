# An old build failed on an upgraded folder with a parser's error

**Found by** a model testing upgrades.

**How it showed.** Once a feed had been read, 0.4.0 on a folder of 0.5.0 exited with 1 and "invalid tag", not with 2 and "too old".

**Cause.** It parsed every record of the manifest before it looked at the cluster version, and took the history's records for replicas.

**Fix.** The version is read first. That cannot mend 0.4.0 or 0.5.0, which are released; it lets this release refuse the folders of later ones.

**Cost.** None.

**Test.** `SavedStateTest`.

# Who can read the files

Under the usual umask of 022, every local user could read data folders, backups and exports.

| Option | Why not |
|---|---|
| `umask 077` in the launcher | It misses servers that are started from Java, and the folders that exist already. |
| Refuse an open folder, as PostgreSQL does | Every cluster of an earlier release would fail to start in the middle of a rolling upgrade. |
| Always `chmod 700` the given folder | With `--dir /tmp` or `--dir ~`, and as root, that breaks the machine. |
| Give the mode when a file is made, and close old entries by name (chosen) | |

The folder itself is closed only if it holds nothing but Meander's entries. A folder is closed after its contents, so a start that finds it closed does
not walk it, and a restart costs one listing. A mode that cannot be changed gives a warning and no failure, since the root of a mounted volume often belongs to root.

An export used to keep the mode of the file that it replaced, so a nightly export would have stayed at 0644 for good. It now keeps a mode only if that shuts
out other users, which is then taken for a choice.

Kubernetes adds group access to every file of a volume at each mount, unless `fsGroupChangePolicy` is `OnRootMismatch`. The manifest sets that, untried.

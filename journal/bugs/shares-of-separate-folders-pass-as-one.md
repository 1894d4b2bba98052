# Unnamed shares of two backups, taken minutes apart, passed as one

**Found by** the model that fixed [its twin](shares-of-two-backups-pass-as-one.md), and recorded this as left over.

**How it showed.** Two backups were taken a few seconds apart, each share into a folder of its own. `restore` called the first's share 1 and the second's share 2 a whole backup.

**Cause.** Without a name, shares counted as one backup unless something showed otherwise. But those two files are just what one backup, taken in turn, would have left.

**Fix.** Unnamed shares count as one only if their manifests show that they were written into one folder. Others need `--mixed-shares`, and `backup` says so beforehand.

No rule about times can tell the two cases apart, since the shares of one backup, taken in turn, may have the very same bytes as those of two.
Shares of 0.3.0 record no folder. At first they still went by their times alone, so that whole backups of 0.3.0 needed no option. Since 0.7.0 they need it too: only their owner can know, and they still open whole.

**Cost.** Shares for separate folders need `--name`. Those that 0.4.0 or 0.5.0 wrote without one, and all of 0.3.0, need `--mixed-shares`.

**Test.** `BackupCommandsTest.sharesFromSeparateFoldersNeedAName` and `ReleasedBackupTest`.

# A watch by a client of 0.6.0 missed a layer that was being restored

**Found by** a model that read the restore of one layer for what it asks of clients.

**How it showed.** A gateway of 0.6.0 began a watch of all layers during the restore of one. The watch never gave the items that had been loaded by then.

**Cause.** A search of all layers leaves that layer out. A watch lists its area with such a search, and then follows the history, which gives only what is loaded later. The reply said that it hid a layer, and left the refusal to the client.
A client of 0.6.0 does not know that field.

**Fix.** The server refuses. It can tell a watch's search, in any release, since that alone asks for no notes of moves: it has the history for that. The field and the client's check are gone.
To refuse all such searches of old clients would have been simpler still, but would have stopped their "what is near me" for the length of a restore.

**The other reads.** A gateway and a command line of 0.6.0 were tried against a restore that had been killed halfway: watches, searches, counts, grids, tiles, the list of layers, listings, gets, many reads, snapshots of the feed, exports and a backup.
Each was refused, or left the whole layer out as a new client's does.

**Test.** `LayerRestoreScenarioTest` sends a watch's request without a client. It failed before.

# A late drop deleted what had been put after its repeat

**Found by** a model listing what an earlier fix had left out, and shown in the simulator.

**How it showed.** A drop had its stamp, and all disks went back, with the wall clocks. The layer was dropped again, and an item was put. Once the clock had caught up, the first request arrived and deleted it. No recovery was needed.

**Cause.** A drop never begins once one with as high a stamp has. The repeat's stamp was the lower.

**Fix.** A drop begins only under a name that the same process has given. Any other gets a new stamp in reply, which only a caller that still waits can use.

**A wrong guess.** It was first written off as impossible, since a request dies with the server that it was sent to. But a call that spans the restart sends its request again, to the new process.

**Test.** `VersionClockScenarioTest.aLateDropFromBeforeTheClockWentBackSparesWhatIsPutAfterItsRepeat`.

**Cost.** One more round trip if the home's leader changes before the drop begins.

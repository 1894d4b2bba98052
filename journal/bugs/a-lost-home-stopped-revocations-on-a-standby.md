# While a home of the source was down, revoked grants worked on the standby

**Found by** a model testing the standby.

**How it showed.** 30 s after a revocation the token still read the standby, whose status said that it was 0.1 s behind.

**Cause.** Grants were read together with the policies, which need every home. The lag covered only the items. An archive's definitions stood still in the same way.

**Fix.** Mirror and archive each follow the grants by themselves. And `complete_until` goes at most 3 s past the last comparison that succeeded, so the lag, its notice and its alert cover the definitions, with no change in the servers.

**Cost.** While a home is down, `promote` prints an earlier time than the items would allow.

**Test.** `MirrorScenarioTest.whileAHomeOfTheSourceIsDownARevocationIsCopiedAndTheLagGrows`, and the end of `ArchiveScenarioTest.whatARecoveryLosesStaysInTheDefinitionsUntilTheClusterHasHadItAgain`.

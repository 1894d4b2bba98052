# Seeds that came back empty founded a second cluster

## Found by

A model testing which cluster answers.

## How it showed

The three servers of `--join` lost their disks together, while two others served all items. The one with `--init` founded anew. A new gateway answered with no items and no error,
and a server with the data, once restarted, exited and advised an empty folder.

## Cause

The founder took "in no cluster" from its seeds for proof that there is none. The live servers were calling those very addresses, and an empty server remembered nothing of that.

## Fix

The founder now listens while it decides, for 5 s (`Newcomer`). Every empty server notes who calls it from within a cluster, and tells whoever asks. That alone was not enough: nothing
calls a seed that has left the roster, so the leader of the control range greets its seeds every second. An empty server joins a cluster that calls only if that has a server of its name,
since the address may have been reused. Otherwise it waits and says why.

A folder that has not moved is no longer outvoted by its seeds while its own cluster answers, and no refusal advises an empty folder. The Kubernetes manifest gives `--init` only while a
ConfigMap exists.

A cluster that is wholly down or out of reach cannot be known of. The manual says so, and to take `--init` away.

## Cost

A new cluster takes 5 s longer to start, except a local one. Up to eight more messages a second in a cluster.

## Test

`FoundingScenarioTest`.

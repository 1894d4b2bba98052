# A gateway that was killed ended a part of an answer with a clean close

## Found by

A model testing the connectors, as it checked the fix for [a gateway that stops](a-stopping-gateway-ends-a-part-cleanly.md).

## How it showed

An HTTP/1.0 caller was reading a streamed answer when the gateway got SIGKILL. It saw status 200, 223 KB of 20 MB, and a normal end.
A gateway that runs out of memory ends as abruptly.

## Cause

The gateway asked for a reset only at the moment of a failure. The kernel closes a dead process's sockets in the ordinary way, and
without chunks that is how a whole answer ends.

## Fix

`SO_LINGER` is 0 from before the first byte of an answer without chunks until the kernel has its last. Any close in between is a reset.

## Cost

Two system calls for each streamed answer to HTTP/1.0.

## Test

`StreamingTest.aKilledGatewayResetsAnAnswerWithoutChunks`. `anAnswerWithoutChunksEndsCleanlyForACallerThatReadsItsEndAfterTheClose`
guards the slow reader of a whole answer.

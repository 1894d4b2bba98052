# A gateway that stopped ended a part of an answer with a clean close

## Found by

One model testing the connectors suspected it from the code, and another showed it.

## How it showed

An HTTP/1.0 caller was still reading 5 s after the gateway got SIGTERM. It saw status 200, 8.6 of 21 MB, and a normal end. Only its JSON parser could tell.

## Cause

Closing the client fails its calls, and a failed stream resets its connection. But a stream that waits for its socket has no call under way, so the connection went with its thread, by an ordinary close.

## Fix

The connections that are left after the client has closed are reset.

## Cost

None.

## Test

`StreamingTest.closingResetsAnAnswerThatIsNotReadInTime`.

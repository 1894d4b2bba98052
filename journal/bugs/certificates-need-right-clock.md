# With credentials, one wrong wall clock kept a cluster down

## Found by

A model testing the operator's tools.

## How it showed

Three servers restarted, one with its clock a month behind, as after a flat battery. It accepted no peer's certificate, the other two waited for it,
and `status` advised `recover`. The guarantees say that only expiry depends on wall clocks.

## Cause

Certificates were dated from a week before they were made, for ten years, and TLS checks those dates by the wall clock.

## Fix

New certificates hold from 1970 and never expire. Their expiry protected nothing: each set has an authority of its own, and is retired by replacing
that. The other way, a trust manager that ignores dates, would also have mended older credentials, but not the HTTP and Redis clients of a gateway,
and it would have ignored the dates of certificates that an operator brings.

## Cost

Credentials made by 0.3.0 keep their dates until they are replaced.

## Test

`CredentialsTest`, which failed before.

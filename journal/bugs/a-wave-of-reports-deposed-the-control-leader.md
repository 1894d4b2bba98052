# A wave of reports deposed a slow control leader

## Found by

A model that ran the workload of `SlowControlScenarioTest` with other seeds.

## How it showed

With 255 servers, a control leader that turned slow was replaced within 4 s, in 2 seeds of 12.

## Cause

It sent nothing to its followers for 2.5 s. Servers learn to rest only from a slow answer, so at first each had a report in its queue. It answered each as it came, and a heartbeat waited behind that
queue twice, once for the tick and once for the batch. After 0.5 s every server that waited also [sought a detour](cut-from-control-counts-as-down.md), and those probes doubled the queue.

## Fix

The leader answers 16 reports in a turn of its loop (`ReportQueue`), and a large cluster seeks a detour only as soon as it must.

| In seed 4 | The leader's longest silence, where its followers wait 2 s |
|---|---|
| Before | 2.5 s |
| Only the queue, our first attempt | About 3 s, with the probes |
| Only the later detour | 1.8 s |
| Both | 1.1 s |

## Cost

Above 62 servers, one that is cut from the leader seeks a detour later, after up to 2 s. If the first that it tries fails, it can show as down for a moment.

## Test

`ReportWaveScenarioTest`.

# A page that was its whole range was evicted before the search that had waited for it

## Found by

The simulator, at seed 9103619: one failure in 4,000 seeds. A model traced it.

## How it showed

In a run without faults, a search failed as `unavailable`: "most of its replicas answer, but none has served this call". The leader had 128 KiB for rows, and
was the range's only reader. It read the range's 86 KB from the disk again and again, and the search found them absent each time. No answer was wrong.

## Cause

Rows that have just been read stay for 20 ms, so that those who waited get their turn. The hand that sheds pages kept that rule. The eviction of whole ranges
looked only at when the range's notes had been read. A small range is whole as soon as its one page is in. If that page had queued for over 20 ms after the
notes, the next read in the queue evicted the range to make room, before the search ran again. The search then queued anew, with the same result.

Our first guess was a queue of reads so long that the search's turn never came. A trace showed about 15 waiting reads, and this range's among those that were done.

## Fix

A range that is whole is not evicted while its page is spared.

## Cost

Where memory has no room for a second page, such ranges are now read one every 20 ms, as all other pages are. In the test, 36 searches at once take 0.8 s
and 121 reads, where they took 0.35 s and 315 reads. In 59 other simulated runs with `memory.mb=1` and no faults, no call failed with the fix or without it.

## Test

`SmallColdRangesScenarioTest` counts the reads. We could not make a search fail in a scenario, even with 60 such ranges searched for 5 s, and have not
tried real processes.

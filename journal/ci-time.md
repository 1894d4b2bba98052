# The time that CI takes

## The problem

All of `.ci/run` took 59 minutes on 32 cores. So it was seldom run on a final commit, and its failures came too late to mend. It ran lint, tests and mutations one after another, each with a build of its own,
and Maven ran one test class at a time. Most cores were idle most of the time.

## Where the time went

Each test class was first run in a JVM of its own, to time it. The machine was busy with other work.

| | Wall, summed | Processor |
|---|---|---|
| The simulator's classes, without the 2,000 seeds | 4,100 s | 4,900 s |
| `cli`, on real processes | 640 s | 920 s |
| The longest class, `RecoverCommandTest` | 222 s | 190 s |

## What was tried

| Design | Result |
|---|---|
| A JVM for each simulator class, as Surefire's `forkCount` would give | Every JVM compiles the same server code again. The longest class took three minutes by itself. |
| One JVM, with JUnit running the simulator's methods in parallel | Chosen. The seeds had always run like that, so the worlds were known to share nothing. All of it, with the 2,000 seeds, took 430 s on 16 cores that also ran lint, the mutations and other work. |
| `mvn -T` | Not built. Maven starts a module's tests only when those of its dependencies have ended, and the slow modules form one chain: `storage`, `server`, `launch`, `bench`, `cli`. It cannot give a class its own cores either. |
| A script around JUnit's console launcher | Chosen: `testkit/test`. Classes that depend on timing get four cores of their own, so they are under less strain than they would be beside a parallel build. The price is one line of environment that the poms have too. |

## Mutations

134 of 155 mutations ran a whole class on four reserved cores. Each now names one method, runs on one core, and uses only the quick compiler. The method was found by running the class once with the
rule taken out, and taking the quickest test that failed.

Naming one test has a flaw. Any change to the servers shifts every simulated run, and a scenario that needs a certain order of events may stop catching its rule while its neighbour begins to. Failing CI for that would teach people to
rerun. So the rest of the class is tried next, which is exactly the old check, and the output says which test to list.

## Results

On a clean clone and 32 idle cores, with 3,433 tests, 2,000 seeds and 220 mutations, at 323a9e90:

| Stage | Time |
|---|---|
| Tests | 348 s |
| Lint, beside them | 266 s |
| Mutations, after lint | 301 s, of which 200 were one mutation whose test had been renamed |
| All, with the build | About 10 minutes, from 59 |

With eight other builds on the machine it took 15 to 16 minutes. `nice` did nothing there, since the kernel shares the processor between sessions first.

Lint is now the slowest part of the quick check. It is one chain of modules, in a JVM that has only the quick compiler. Giving it the optimizing one is the next thing to try.

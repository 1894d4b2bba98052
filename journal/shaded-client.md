# A client that works beside any libraries

**The problem.** A model that tried 0.6.0 as a new user put the client into a Spring Boot 3.5 application. Boot's list of versions holds Netty to 4.1, and the client died for want of a class of 4.2.
Beside Protocol Buffers 3 it failed with "this client is given more reads than its threads can start". To get the client at all took a checkout and JDK 25.

| Option | Verdict |
|---|---|
| Tell users to import Netty 4.2's list first | It changes their web server's Netty, and does nothing for Protocol Buffers. |
| Keep to what Netty 4.1 and Protocol Buffers 3 have | The loop is built on 4.2's `IoHandler`, and generated code refuses an older runtime. The next major version would break it again. |
| Shade in every build | The gateway shares Netty's loop and the messages with the client, so it needs the plain classes. Each build would also pay for the shading. |
| A second artifact, `meander-client-shaded` | Two names, and the obvious one would be the one that breaks. |
| Shade only for the archive, under the plain name | Chosen. The profile `archive` writes beside the plain jar, so no other build changes. |

The jar takes classes and native libraries alone. Netty's service files and the `.proto` files of Protocol Buffers would clash with an application's own.
Netty finds its native library by the prefix of its package, and falls back on NIO without a word, so the test looks for that library among the process's maps.
SLF4J is left out and not moved: Netty then logs through the application's, or through the JDK's.

**The false reason.** A throw on the loop fails the calls that have started, and makes a new session after 0.1 s. A missing class breaks each new session before the waiting calls get their turn, so they were refused for having waited.
A refusal within a second of a throw now gives that throw and its root cause.
The test of that never ended. Our first guess, from reading, was a write that waits for ever, since only reads were refused while the thread had no session. Writes that have waited half their timeout now fail too.
The test still hung: a throw that passes two guards was given two restarts, so one that came with each session doubled them every 0.1 s. Only one is now pending.

**A stale plugin.** The Kafka plugin's folder kept the jars of the last version beside the new ones, and a worker loaded both. Each build now empties it.

**Test.** `testkit/test-archive`, and `ThrowOnThreadTest.callsThatAMissingClassHoldsUpAreToldOfItAndNotOfAnOverload`.

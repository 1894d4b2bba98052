# A change of an index or a policy was made, and reported as refused

**Found by** models reading the Java client, and then shown in the simulator.

**How it showed.** The reply to a change was lost, and its repeat met an overload. The caller got `overloaded`, which says that nothing has changed.

**Cause.** `IndexCall` and `PolicyCall` each turned only `UNAVAILABLE` into a doubt.

**Fix.** Both use `Scope.doubt`, which takes in `OVERLOADED`. Counting the attempts without a reply would not do: a leader that is deposed after logging a change answers as one that never led.

**Cost.** A change whose only attempt is refused for load also ends as `outcome_unknown`, with that cause in its message.

**Test.** `RepeatedChangeScenarioTest`.

# A silent node broke the link of another at its address

**Found by** a seed of the simulator in CI, in which a range with two sound replicas served nothing. One of them needed a copy, which broke off every 3 s.

**Cause.** A server closed its link to the address of a silent peer every 3 s, unless that peer was listed as replaced. Here a server had run on an empty disk and then got its own back,
and the control range was down, so nothing listed the empty disk's node as replaced. Its silence closed the sound link of the other node, and failed every call on it. The rule is older than 0.5.0.

**Wrong guesses.** The new rule by which a distant server steps aside, the new check of room for copies, and a bad block under the copy.

**Fix.** The link is left alone while another node at that address is heard.

**A first fix failed.** It closed a link only once nothing at all had come on it for 3 s, which also changed when links are dialled during a partition. One call then failed as a zone of slowed servers returned
(`SharedOverloadScenarioTest`), and no test caught the mutation `passing-holders`. We did not trace either. So both may rest on the moment of redialling, and that call may be able to fail with the old rule too.

**Cost.** None.

**Test.** `SharedAddressScenarioTest`. It has not been shown on real processes.

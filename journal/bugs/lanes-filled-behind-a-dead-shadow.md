# One node's death can close every lane while T is fresh

**Found by** a tester, on real processes, with lanes of 1 MB and links of 2 Mbit/s. From 80 s after a death at a shadow site, a site got only `buffers_full`, with T under 5 s old. By rough arithmetic, the defaults meet this at 200 to 300 billion edges.

**Cause.** Lanes are trimmed only behind live replicas at two sites (`Frontier.durable`). The dead node had its site's only replica of some parts, so nothing is trimmed until they have been copied again.

**Fix.** A shadow site has [a second replica](death-at-a-lone-shadow.md) of each part, so the lanes are trimmed as before. They [could still fill after a retirement](lanes-filled-after-a-retirement.md).

**Test.** `LoneShadowTest.lanesAreTrimmedWhileANodeIsDead`.

# Redundancy is not back two minutes after slow syncs and a lost site

**This bug is open, and its cause is not proven.**

**Found by** the simulation, with seed 1000033. Syncs took up to 120 s on every node, one node replaced another, and a site was destroyed. When the 120 s for recovery were over, T was 1.1 s old, but status still said that `e-1` had not got all of one part on its disk. The judge reported nothing else.

**A guess.** A sync that begins just before the fault ends can last as long as the whole time for recovery. The test would then be wrong, and not the system. Nobody has yet let the seed run on, which would tell a late replica from one that is stuck.

The seed passed at `3b9a6fe8`, and with the patch in `experiments/admission`. Any change of timing gives a seed other draws, so that does not show a regression, nor rule one out.

**Test.** The seed runs unchanged in `SimulationTest.redundancyReturnsAfterSlowSyncsAndALostSite`, which is marked `@KnownBug`, and is left out of the other seeds meanwhile.

# `tercet plan` promised rates that no run had given

It said that 19 machines would take 10 million records a second half idle, although no run has taken more than 5 million. For the reference sites it advised 12 parts,
and said that the disks would last to 703 billion edges. For that many edges it wanted 26 machines at a site, and the parts cannot be changed.

**Found by** a review of its output against [the measurements](../past-runs.md).

**Cause.** It adds up the costs of single threads, with no waiting between parts. The parts were four times the machines of the first day.

**Fix.** It says that its figures are lower bounds, gives the best measured rates, and warns of a rate above them. The parts are enough for the machines that full disks call for.
The model itself is unchanged, and still too hopeful for a graph that is far beyond memory.

**Test.** `PlanAndLoadCommandsTest.thePartsAreEnoughForTheMachinesThatFullDisksCallFor` and `planSaysWhereItGoesBeyondAnythingMeasured`.

# A closed alert stayed closed when its ring merged with another

Two rings of eight had an alert each, and the second was marked as benign. They became one ring of sixteen. The first alert grew, and the second still said that its members were benign.

**Found by** a code review, and then shown on the simulated runtime.

**Cause.** A scan gave each ring to one alert only.

**Fix.** Every other closed alert that the ring belongs to takes it in as well. It goes back to `new`, and keeps its verdict and the evidence under it.

**Test.** `AlertsTest.aClosedAlertIsReopenedWhenItsRingMergesWithAnother` in `engine`.

**Cost.** Two alerts then show the same ring. They are not joined, because each has its own notes and verdicts.

# Working off a pause of T

## The problem

At the real size and 2M records/s, the p99 from record to answer was 4.4 s, while T was seldom over 3.5 s old. The drivers' histories show the difference. This is one site's worst episode, in which ten batches were due every half second.

| Seconds | 15.5 | 16.5 | 17.5 | 18.5 | 19.5 | 20.5 | 21.5 | 22.5 | 23.5 | 24.5 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Age of T, s | 1.2 | 2.2 | 3.0 | 2.8 | 2.8 | 2.5 | 1.8 | 2.5 | 2.2 | 1.5 |
| Batches that wait for their acknowledgement | 2 | 6 | 26 | 36 | 20 | 40 | 46 | 27 | 43 | 2 |

A pause of under 2 s kept over a second of traffic queued for seven. A record's delay is its time in that queue and T's age together.

`BacklogLimit` lets a lane hold 3.5 s of counting, at the speed at which T passed its last backlog. After a pause that speed includes the pause. So the limit is about the backlog that the lane had, there is no room for its queue, and the next measure is no better.

**The limit** is the delay with no admission at all. The price is how old T gets when counting really has become slow, which must stay under 15 s at a twelfth of the load.

## The options

`PausedWatermarkTest` has the real limit against a model of the sites. T's way takes 800 ms, and it pauses for up to 2.5 s about every nine seconds. The delays are for epochs of 250 ms that take 150, and of 500 ms that take 320. The ages are from `AdmissionTest`.

| Rule | p99 from record to answer, ms | p99 of acknowledgements | Oldest T at a fifth, an eighth and a twelfth, s |
|---|--:|--:|--:|
| No limit | 3,301, 3,759 | 0, 0 | Unbounded |
| As it was | 4,417, 5,135 | 2,550, 3,050 | 5.7, 8.2, 13.2 |
| After a pause, 5 s at the measured speed | 3,793, 4,328 | 1,625, 1,675 | 7.1, 9.2, 13.2 |
| **6 s** | **3,643, 4,130** | **1,375, 1,475** | **8.2, 10.0, 13.2** |
| 7.5 s | 3,542, 4,151 | 1,125, 1,300 | 9.0, 11.8, 14.4 |

`Recovery` gives that room for 4 s, only to a lane whose records were prompt within the last 5 s while none was kept out, and at no more than the speed that they showed. So an overload gets it once at most, and a flood gets no more than the load before it.
With pauses of up to 1.5 s the limit added under 100 ms to the p99 already, and the new rule changes little.

A new leader also keeps the room that it has inherited until T has passed some of its records. That room used to end after 4 s, while T was waiting for the takeover itself. The real size's 151 refusals were put down to that.

## What failed

- **"A lane at its usual rate should not be held before T is 3.5 s old."** Whatever comes in during those seconds must be counted. At a twelfth of the speed, three seconds of traffic take 36. This was reasoned, and not built.
- **Keeping the best speed of the last seconds** gained about as much in the model, but by holding batches later as a pause begins. T then reached 19.0 s at a twelfth, and 16.0 s with a stricter margin.
- **Keeping it only after a late pass** was safe, and gained nothing. We had taken the cause for one poor measure. But the best measure is poor too, and it was the 3.5 s that had to give.
- **The first version counted prompt records of a lane that was full.** A flood of an idle cluster has those as it begins, and took T to 15.4 s in `UnpacedWorkTest`, where it is 11.4 s with or without the final rule.

## What is left

This has not run at the real size. Batches are still held from about 0.7 s into a pause, which delays their acknowledgement but hardly their count.
A slowing that begins within 4 s of a pause meets a larger backlog than before. That was not tested.

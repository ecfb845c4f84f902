# Leaders that had rewound waited for ever, and T with them

**Found by** simulation seeds 1000375, 1000417 and 3000134. Each ended with T frozen although every node was up. No answer was wrong.

**Cause.** After a power loss one leader's credits ended at the archived epoch, so its team mates rewound to there. Then the archived
epoch moved on. That leader copied what it lacked and started again from the new one, and refused to rewind further, since the lanes
may be gone. The others still asked it for the older epoch. Their logs were far ahead, so they stayed ready, and nothing made them start again.

**Fix.** A leader whose shards stand before the archived epoch moves up to it through its own logs. All three seeds fail at the
parent of `37b6d88d` and pass with it; only 3000134 was traced. No directed test forces this order of events.

**Why it was missed.** An earlier run of the same seeds had passed. It was compiled with another version string, which is in every
node's gossip, and a few bytes more are enough to give a seed another course. Replay a seed with the same `build.id` as the run that failed.

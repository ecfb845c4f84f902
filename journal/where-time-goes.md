# Where the time goes at the real size

## The question

The [earlier runs](real-size.md) have each leader's time as a mean over minutes. That shows that teams wait, but not at which step of an epoch, nor who is last, nor why.
One machine cannot tell either, since its nodes share one host and its files lie in memory. So we wrote this question down before we rented machines:

**With 900 million subscribers and 30 billion edges, when have half, nine tenths and all of the machines finished each step of an epoch, at 2M records/s, at 6M/s and at the most that they take? How far is that from what the hardware allows, and why were the last ones last?**

The disks ask for 120 machines, as before.

# A new cluster's alerts were skipped in an old Kafka topic

**Found by** a code review.

**Cause.** `tercet alerts --to-kafka` resumes after the last id in the topic. A newly founded cluster numbers its alerts from 1, so all up to the old cluster's last id were never sent.

**Fix.** Each message has the header `tercet.cluster`, and a founded cluster is refused in a topic that ends with another's alert. A restored cluster's ids are above all earlier ones, so it may go on.
Messages of earlier releases have no such header, and are taken to be the cluster's own.

**Test.** `AlertTopicTest`.

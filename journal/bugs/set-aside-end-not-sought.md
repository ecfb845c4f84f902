# The end of a log lay in a file that was set aside, and nobody looked

**Found by** `RepairTest`, after unrelated changes had shifted its timing.

**Cause.** The shadow site was down. One home replica had lost the start of its change log, and set that file aside. The other had lost the end. The first copied what the second had, and both stopped there,
since a replica asked for more only if some live one reported a longer log. The test had probably passed because the shadow's last report was still thought fresh for a moment.

**Fix.** A replica whose log ends before the epoch that is known to have been durable now asks whatever the reports say, and looks in its own files that are set aside too.

# Status did not say what it was waiting for

**Found by** using it. With one machine absent after a power loss everywhere, status said only that a lane was `not sealing epochs`. After a restore at new addresses, every
node said that its site was cut off, and no command could have helped: `replan` refused to change a host.

Status also showed only the first cause that it found. So `retired; the other sites are recounting` hid a recount that was waiting for two dead replicas, and looked like progress.

**Fix.** Waits that do not end by themselves are now all listed, each with the machine and a `remedy`. A remedy is offered only when it would be accepted: no retirement
when too few sites would be left or a second site is missing, and no replan when three generations exist. `replan --config` now adopts new addresses, without a recount.

We considered letting each node's own file override the registry's addresses, which needs no command. But then one node with a stale file would call the wrong machines for good.

**Held by** `RemedyTest`, which causes each wait, checks that it is still there 30 s later, does what status says, and sees T become fresh. `MemoryTest` and `ClockFaultTest` do the same for memory and clocks.

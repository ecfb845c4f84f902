# The steps for a new authority dropped the nodes' aliases

**Found by** a tester, on real processes, who followed the manual. After its third step, a client that reached a node by an alias, such as a load balancer's name, refused the certificate.

**Cause.** The secrets folder remembers the aliases in a file of that name. The manual said to begin the new folder with only the two files of the tokens.

**Fix.** The step names the file `aliases` too. With it, the tester's scene keeps the alias. No code changed, and no test reads that step.

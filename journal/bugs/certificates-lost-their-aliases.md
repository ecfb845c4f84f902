# `tercet certs` ignored a new alias, and a renewal dropped the old ones

**Found by** a tester, from reading. Either way the command exited with 0, and clients that came through a load balancer refused the certificate.

**Cause.** A certificate was made anew only if it lacked its node's host. The aliases were kept only in the certificate, which a renewal begins by deleting.

**Fix.** The folder keeps the aliases in a file, and a certificate that lacks one is made anew.

**Test.** `SecretsTest.anAliasCanBeAddedLaterAndOutlivesARenewal`.

**Cost.** None. A folder from an earlier release learns its aliases when they are next given.

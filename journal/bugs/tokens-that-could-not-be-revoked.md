# "Token nils is revoked", and it still worked

**Found by** running `tercet token revoke nils`. The command took an id, and added any string to the revoked ids. There was no list to check it against, and by default
a token never expired. Two more holes lay beside it. Every node held the signing key, so it could make a token in a colleague's name. And a node with certificates but no token key
joined a protected cluster and treated everybody on loopback, such as a proxy, as an operator.

**Cause.** Tokens were designed to need no state, and a missing key was read as a wish to run without tokens.

**Fix.** The registry lists tokens, a name can be revoked, and revoking what is not listed fails (`TokensTest`). Tokens expire after 90 days. Nodes hold only the public key
(`AccessTest`), and one with a secrets folder does not start without it (`SecretsTest`). [security.md](../security.md) has the options.

Tokens that were signed with the old shared key no longer work. `tercet certs` replaces that key with a pair.

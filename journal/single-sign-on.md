# Single sign-on, and replacing keys

## The problem

A trial as a buyer found that analysts paste tokens which last 90 days, that the console's certificate could not come from the company's authority, and that clients got 401 halfway through a change of the token key.

## Options for a session

None was measured; they differ in what they risk.

| Option | Verdict |
|---|---|
| A node turns a sign-in into a token of its own | Rejected. Nodes would need a signing key again, so a stolen node could make an operator's token ([security](security.md)). |
| Sessions in the registry, with a cookie | Rejected. Every sign-in would need a quorum, and cookies need a defence against forged requests. |
| A proxy in front, with a trusted header | Rejected. Whoever reaches a node directly could set that header. |
| A library in the browser talks to the provider | It was the first plan. It rules out a client secret, and needs CORS at the provider and a wider content security policy. |
| **The ID token is the bearer token, and nodes relay the steps** | Chosen. Nimbus's OpenID SDK does discovery, PKCE and validation. The browser holds the state, so any node can serve any step. |

Some providers' ID tokens last an hour, so a node accepts one for 15 minutes at most. A renewal asks the provider again, which is how a leaver or a lost group is noticed. The refresh token stays in the tab's session storage.

The first draft put each sign-in on the cluster's list of tokens, as any token is at its first use. That list holds 4,000 and keeps each for a month, so 200 analysts would have filled it. Sign-ins are not listed.
A revoked name needs a token with a later mark, which a provider knows nothing of. The time of the sign-in serves as that mark. It comes from [the first ID token](bugs/renewal-lost-its-date.md), and from [a node's clock as well as the provider's](bugs/revoked-sign-in-went-on.md).

## Keys

Reloading the certificates between nodes would take three mechanisms, for gRPC, ZooKeeper and BookKeeper, and a rolling restart already replaces them with no stop. So only what clients see is reloaded: the token keys, the sign-in settings and the certificate for HTTPS, which a public authority renews every few weeks.
A certificate and its key are two files, and the JDK accepts a pair that does not match until a handshake fails. So the node signs a byte with the key before it takes them up.

## Evidence

`SignInTest` drives Chromium against `oidc-provider` 8.8.1 and three real nodes, in 49 s on three cores. Keycloak was passed over because it alone took 69 s to start in an earlier trial.

Replacing the authority by rolling restarts has no test. An earlier trial by hand did the first two rounds, but not the third, which drops the old authority.

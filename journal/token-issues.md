# Telling older tokens from newer ones without a clock

`token revoke-older` and a restore must end every earlier token, also one that the cluster has never seen. By dates, [a token from a wrong clock got through](bugs/token-from-ahead-outlives-revoke-older.md). Signing must still work without a quorum, since an operator whose token has expired needs one during an outage. Tokens that are handed out between the operator's new one and the command must stay.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Every new token needs a mark from the cluster | [Built](../experiments/marks-for-all-tokens.patch), and dropped. No token could be signed without the cluster again, and those from just before the command stopped. |
| A counter in the secrets folder | Two operators with a copy each count separately. The old tokens of the one who has signed more outlive the other's command. |
| One random issue in the folder, and an option that begins the next | A script that does not give the option revokes nothing, or must be refused. And once a cluster lists its valid issues, it cannot tell a new one from an old one that it has never seen. |
| Each operator's token begins a random issue, and a token names the last 16 | Chosen. |

Nobody can name a random value before it exists, so naming an issue proves that a token is younger. The commands stay as they were. A copy of the folder errs on the safe side: its tokens are refused until `token create` has asked the cluster for its issue, as it asks for [a name's mark](bugs/revoked-name-misses-a-token-from-ahead.md).

## Traps

- **The valid issue would drop out of sight** after 16 more operators' tokens. So the cluster also accepts the issue of a valid operator's token that is four or more further on. We first meant to take the newest issue of any valid token. That can be one which the folder has learned from another cluster, and so be older.
- **A restore's issue** was first made from its seed, so a drill and the real restore with one seed file accepted each other's tokens. A tester saw that in the code. The moment of the restore now goes into it too, and the machine that founds the cluster decides.
- **A late order** of a token that has been revoked meanwhile would bring its issue back. The check is therefore inside the write.
- **Nodes of format 10 list a token without its issues.** The list would call such a token revoked although it is younger and works, and its own revocation would be dropped as needless. So `revoke-older` revokes those by their ids.

## Cost

- A token grows by up to 400 characters.
- After a restore, the first token must be created with the cluster named. The restore runs on the nodes' machines, and cannot reach the secrets folder. `cluster up --restore` does it itself.
- `revoke-older` needs format 11, and a token that this release has signed.
- Sign-ins still go by the provider's dates. They now end up to the moment of the command, and no longer only up to the operator's token.

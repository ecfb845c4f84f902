# Backups to S3 failed in ordinary setups

**Found by** comparing the code with S3's reference and the SDK's defaults, and then with a proxy that gave AWS's refusals.

| What happened | Cause | Fix |
|---|---|---|
| A bucket with Object Lock took no backup | The SDK's checksums were turned off in code, for the sake of compatible stores, and no setting could turn them on | `Content-MD5` is sent, which Object Lock and those stores both accept. The SDK's setting replaces it with its own checksum |
| 503 SlowDown ended a backup after 2.6 s | The SDK's few attempts suit a request, and not a job of hours | 30 attempts, with pauses of up to 20 s |
| A web identity was passed over for the next credentials | The SDK loads its module `sts` by name, and it was not shipped | It is, with `sso` and `ssooidc` for the same reason |
| A profile's `endpoint_url` led to `BUCKET.HOST` | Only two variables were looked at, to decide on the path style | The style is decided after the SDK has found the endpoint, wherever that came from |

The long pauses apply only once the store has answered. Otherwise a mistyped port would be reported after four minutes, and not after 4 s.

**Test.** `S3SettingsTest`, against a stand-in for S3 and STS. All five cases failed before. Nothing was tried against AWS itself, and single sign-on was not tried at all.

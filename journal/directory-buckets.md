# The back end for S3 Express One Zone

A mirrored log needs a store that answers in milliseconds. S3's directory buckets do, but break several assumptions of the S3 back end.
**The service was not run.** The evidence is AWS's user guide, the API reference and code of its Go SDK (s3 1.116.1), and the development store.

## Listing

A directory bucket lists in no order, has no `start-after`, and takes only prefixes that end in `/`. A day's log has 20 million keys.

| Option | Result |
|---|---|
| List `log/` and sort | 20,000 requests for each survey |
| Keys `log/<segment>/<position>`, and a second scanner in `logstore` | A day has 20,000 directories, or 20 pages, and every caller would need tests on two layouts |
| Search by GETs alone | Gives no sizes or dates, which truncation needs, and finds no stray object |
| The back end stores a 20-digit key in a tree of 14, 3 and 3 digits, and walks it in order | **Chosen.** No directory exceeds a page for 50 days at the reference load, 1,000 entries take four or five requests, and the contract suite applies unchanged. |

The walk takes the lowest pending name, so it is right also where other keys sort between those of a directory. It is no snapshot, but neither are pages.
Other keys are not divided, so such a bucket stays refused as `--store`. A copy that another tool makes of it keeps the tree, and only a directory bucket's client reads that.

## Sessions

The SDK signs, and calls our provider of sessions. Its own provider was rejected after reading it:

| The SDK's provider | Ours |
|---|---|
| Keeps a session that the bucket rejects, for up to 5 minutes | Renews after any denial, as for other credentials |
| Renews in the last minute, under the context of the request that noticed; the log cancels its hedges | Renews at half of the lifetime, in the background |
| Compares the expiry with the local clock | Takes the lifetime from the response's `Date` |
| Passes an error on as text, so a missing bucket or permission looks transient | Keeps its kind, but never as an answer about an object |

With another endpoint than AWS's, the SDK also takes a session for `CreateBucket`, which the contract test found.

## Other differences

| Documented | Handling |
|---|---|
| No `Content-MD5` on a PUT; the ETag is random | CRC-32, whose echo in the response confirms the PUT |
| Encryption is fixed by the session, and DSSE is unsupported | The flags go to `CreateSession`, so a bucket with another default refuses them |
| No versioning | No request for it |
| $0.00113 and $0.00003 for 1,000 PUTs and GETs, and $0.0032 and $0.0006 for each GB | Members count the bytes too |

No page that was read states the error for an expired session, so the back end treats `ExpiredToken` and `AccessDenied` alike.
None states the consistency of these buckets separately from S3's; `check-store` tests it. The development store verifies no signature.

# Back ends for Azure and Google Cloud

Users of two of the three large clouds could not run Tailrace. **No cloud service was run**: the evidence is the providers'
documents, Azurite 3.37.0, fake-gcs-server 1.56.1 and the development store.

## SDK or own requests

| Option | Finding | Result |
|---|---|---|
| `azblob` 1.8.4 | Links 15 modules, among them Apache Arrow. Azurite rejects its service version. Retries and `Expect: 100-continue` must be turned off. | Rejected |
| `cloud.google.com/go/storage` 1.71.1 | Links 40 modules and raises gRPC. Makes every 404 "no such object", so a missing bucket or a proxy would pass for the tail of the log. | Rejected |
| GCS through its S3 API | Accepts `If-None-Match` and overwrites | Refused by name |
| `net/http`, with `azidentity` and `oauth2/google` for tokens | Eight new modules. Azure's shared-key signer had to be written, and Azurite verifies it. | **Chosen** |

`restbackend` holds what the two drivers share: the inclusive start key, short pages, the order of a listing, batches and metrics.

## Which API of GCS

The XML API has distinct codes for a key and a bucket, but fake-gcs-server refuses its uploads, so no independent server would check a write.
The JSON API has one reason for both 404s. So reads use XML, and all else JSON, as in Google's client. An ambiguous 404 that does not name the object is decided by a listing.

## Assumptions that broke

| Assumption | Provider | Handling |
|---|---|---|
| 412 means occupied, 409 an overlap | Azure answers 409 `BlobAlreadyExists`. Leases and immutability use both statuses. | Only the code decides |
| 500 means an unreadable object | Azure's `OperationTimedOut` | Throttling |
| The start key is exclusive | Both | One more key is requested. A listing outside its bounds is an error. |
| A short page is the last | Both | Tokens are followed to the limit |
| A key can change twice in a second | GCS | Retries suffice. The self-test's deletion waits a second, which lengthens a member's start. |
| A burst of deletions is harmless | GCS counts them toward 1,000 writes a second | 500 keys a second |
| A vacant source of a copy gives `NoSuchKey` | SeaweedFS gives `InvalidArgument`, which the contract test found | A read of the source decides |

Azure's lifecycle rules and versioning are visible only through Resource Manager, so the check prints a note.
Azurite lacks Put Blob From URL, so only the development store has run that request.

## Runs

| Run | Azure | GCS |
|---|---|---|
| The contract, and three members under faults, on the emulator | Pass | Pass |
| Seven members, `TestRandomFaults -random-faults 100s -members 7 -store-scheme`, both workloads | No violation | No violation |
| Acknowledged writes of the workload `keys` | 15,968 | 14,284 |

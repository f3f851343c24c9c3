# 29.1 A slow loader holds the upload window of the others

Status: fixed before a release, outside an overload. Found by an independent model's check of the [admission of uploads](../upload-admission.md).

**Symptom.** With an idle log, one loader's uplink fell to 2 Mbit/s. Another host's loader fell from 245 to 10-22 puts a second for as long as that lasted. [27.2](27.2-paused-client-holds-upload-gate.md) is the same with a pause.

**Cause.** All connections with a backlog of their own shared one window, and an upload that arrives slowly holds it without adding to its size.

**Fix.** Each such connection has its own window, because the limit is then its link. The other loader kept 228-250 puts a second.

**Left.** While the log's links are congested, the window is shared on purpose. By reading, a slow uploader can then still hold it for a second in each of its turns.

**Test.** `TestBacklogOfOneConnectionDelaysNoOther` in `internal/api/admission`.

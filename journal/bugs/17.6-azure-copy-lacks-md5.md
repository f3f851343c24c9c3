# 17.6 Copies on Azure never pass their test

Status: fixed, against a model of the service. Found by an independent model's check of 0.4.

**Symptom.** A restore was followed by a full upload.

**Cause.** Put Blob From URL returns no `Content-MD5`. The development store returned one, which hid the bug.

**Fix.** A copy sends the expected MD5 as `x-ms-source-content-md5`, which the service checks. The development store now does the same, and returns none.

**Tests.** `TestCopyIsConfirmedByChecksumOfSource` in `internal/objectstore/azure`. Case `clouds/azure-copy-lacks-md5`.

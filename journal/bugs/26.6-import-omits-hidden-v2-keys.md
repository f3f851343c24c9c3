# 26.6 `import` omits hidden v2 keys without a word

Status: open. Found by an independent tester (a model) of the fix of 16.2.

**Symptom.** All v2 keys are below a name that starts with `_`, such as `/_coreos.com`, and the import does not warn.

**Cause.** etcd omits such names from `GET /v2/keys/`.

**Why it is open.** No fix was tried. It would warn whenever the v2 API answers, also with an empty root.

**Workaround.** If etcd runs with `--enable-v2`, check its clients.

**Test.** The expected failure is in `TestImportReportsV2Keys` in `tests/clients`.

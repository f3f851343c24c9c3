# 26.6 `import` omits hidden v2 keys without a word

Status: fixed. Found by an independent tester (a model) of the fix of 16.2.

**Symptom.** All v2 keys are below a name that starts with `_`, such as `/_coreos.com`, and the import does not warn.

**Cause.** etcd omits such names from `GET /v2/keys/`.

**Fix.** The import warns whenever the v2 API answers, also with an empty root.

**Test.** `TestImportReportsV2Keys` in `tests/clients`. Its control is now an etcd without that API.

# 16.2 `import` omits v2 keys without a word

Status: fixed, except for [hidden keys](26.6-import-omits-hidden-v2-keys.md). Found by an independent model's check of 0.4.

**Cause.** etcd keeps the v2 API's keys outside the database that a snapshot holds.

**Fix.** With `--endpoints`, the import lists `/v2/keys/` on each endpoint, and warns if it has keys or cannot be read. With a file, it says that a file has none.
They are still not imported, because Tailrace has no v2 API.

**Tests.** `TestImportReportsV2Keys` in `tests/clients`. Case `reports/import-omits-v2-keys`.

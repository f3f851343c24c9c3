# 6.18 The import of an outdated file issues revisions again

Status: open

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

etcd had issued revision 7, and the first put after `import FILE` got revision 4.

## Cause

A file does not show whether etcd accepted later writes.

## Fix

None is possible: an outdated file equals a current one, and a higher start would end the watches that a current one must resume. The command now says so, and names `--ignore-later-writes`.

## Cost

None.

## Test

The expected failure `TestImportOfOutdatedFileRepeatsNoRevision` in `tests/etcd`.

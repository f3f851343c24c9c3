# 6.18 The import of an outdated file issues revisions again

Status: open; an attempt failed, and no fix keeps the documented import

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

etcd had issued revision 7, and the first put after `import FILE` got revision 4.

## Cause

A file does not show whether etcd accepted later writes.

## Fix

None. An outdated file equals a current one, byte for byte. For a current one, 0.2 documents that the import succeeds at etcd's revision plus one.
So a refusal or a higher start would break every correct use. The command warns, and names `--ignore-later-writes`.

An attempt started at the clock revision, but compacted only up to the file's revision plus one. It ran on real processes, with a file at revision 2 and etcd at 7.
The first put got revision 4027179442982, and a watch from revision 3 resumed. But a watch from 8 resumed too, without learning of the lost writes, and a read at revision 7
returned another value than etcd's. It was undone: it gave up the documented revision in every import, and the clients of lost writes still got wrong answers without an error.

## Cost

None.

## Test

The expected failure `TestImportOfOutdatedFileRepeatsNoRevision` in `tests/etcd`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds for the default behaviour.

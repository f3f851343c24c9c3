# 6.18 The import of an outdated file issues revisions again

Status: fixed by a change of the default

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

etcd had issued revision 7, and the first put after `import FILE` got revision 4.

## Cause

A file does not show whether etcd accepted later writes.

## Fix

An outdated file equals a current one, byte for byte. So `import FILE` refuses unless it gets `--no-later-writes` or `--ignore-later-writes`.
Up to 0.4 it only warned. A wrong `--no-later-writes` still issues revisions again.

An earlier attempt started at the clock revision, but compacted only up to the file's revision plus one. It ran on real processes, with a file at revision 2 and etcd at 7.
The first put got revision 4027179442982, and a watch from revision 3 resumed. But a watch from 8 resumed too, without learning of the lost writes, and a read at revision 7
returned another value than etcd's. It was undone: it gave up the documented revision in every import, and the clients of lost writes still got wrong answers without an error.

## Cost

A script that imports a file needs one of the two flags.

## Test

`TestImportOfOutdatedFileRepeatsNoRevision` in `tests/etcd`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds for the default behaviour.

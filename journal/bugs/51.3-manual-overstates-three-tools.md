# 51.3, 51.4, 51.5 The manual overstates a quota, a cleanup and a delay

Status: the manual is corrected, and the product is unchanged. Found by an independent model's check, on real processes.

| ID | How it showed | Why the behaviour stays |
|---|---|---|
| 51.3 | A prefix quota that was set after a deletion omitted the uncompacted history: 32 puts of 100 KB passed, against 9. | A new account scans only live keys. That is an apply rule of feature version 5, and the difference ends once that history is compacted. |
| 51.4 | Ctrl-C in the last 0.3 s of the cut-over of `import --follow` left its objects. Members waited on, or served although the exit status was 1. | Once the manifest is sent, a deletion could damage the next cluster of the prefix ([6.1](6.1-leftover-loader.md)). The messages say what is left, and that the outcome is unknown. |
| 51.5 | After a correction of the store's date, the raise took 25 s instead of about 10. | It waits up to 45 s for a process without a record, which may be a member of 0.3. |

No test was added.

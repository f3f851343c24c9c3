# 39.2 A watch that resumes reads the writes of a revocation

Status: the documents are corrected. Found by an independent model's check of the fix of [5.14](5.14-event-between-revocation-and-grant.md).

The member ends the stream, but `clientv3` logs in and resumes at its old revision. After a new grant it then gets the write, as any new watch from that revision would: a grant covers the history, as in etcd.
The changelog and the guarantees had claimed that no watch delivers it. Only permissions by revision could change that.

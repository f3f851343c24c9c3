# Replacing the peer CA and the token key

Both are in the bucket, so a leaked credential compromises both.

**The CA** is replaced in `cluster.json`. An overlap of two trusted CAs was rejected: it needs a second step that ends it, and keeps the leaked one valid meanwhile.
Peers are only a shortcut, so a link may be down for a moment. The member that rotates closes its links at random times within 2 s, and a refused
certificate makes each end read the object again. That needs no message, and also reaches a member that was paused. Polling would have cost idle clusters requests.

**The token key** is replaced by an auth operation. Old tokens end at once, because forged ones cannot be told from them. All clients then log in together,
which is the wave of hashes that password tags exist to prevent, so members keep the previous key in memory for one token lifetime, only to read tags.

Reading the code for this showed that a token forged with credential revision 0 passed for a client certificate, whose watches do not end with the key. Such a token is now refused.

0.1.2 can follow neither change, so both need feature version 3. `Disable` and `Enable` in one batch would work at version 2, but nothing guarantees one batch.

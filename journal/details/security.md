# Security

## The bucket

Access to the cluster's prefix is full access to the cluster. The prefix holds every key and
value, the password hashes, the key that signs tokens, and the CA of the peer links. Whoever
can read it can act as any user, and whoever can write it can change any key. Give each
cluster its own prefix and credentials, and protect data directories and backups equally.
Deleted values and the clients' addresses stay there for the [recovery window](recovery.md#the-recovery-window).

Tailrace does not encrypt objects itself. Set server-side encryption as the bucket's default,
which then applies to every PUT:

```sh
aws s3api put-bucket-encryption --bucket BUCKET --server-side-encryption-configuration \
  '{"Rules":[{"ApplyServerSideEncryptionByDefault":{"SSEAlgorithm":"aws:kms","KMSMasterKeyID":"KEY"},"BucketKeyEnabled":true}]}'
```

Members then need `kms:GenerateDataKey` and `kms:Decrypt` on the key.

### After a leak

Revoke the bucket's credential first, or the new keys leak too. Then run this:

```sh
TAILRACE_PASSWORD=PASSWORD tailrace rotate-keys --endpoints A --user root
```

It replaces the CA of the peer links and the key that signs tokens, while the cluster serves. Peer links connect again within seconds, and a member that no
peer reaches follows within 5 minutes. All tokens that members have issued end at once: `clientv3` logs in again and resumes its watches and renewals, and needs no hash for that.
It cannot replace the key of an [outside issuer](#outside-tokens), whose tokens stay valid until you replace the file in `--auth-token` and restart each member.
It refuses a store that rejects or ignores `If-Match`. There, pass `--allow-unconditional-put` and never reuse the prefix, because a delayed PUT could overwrite the next cluster's `cluster.json`.
The password hashes have leaked too, so change weak passwords. If the credential could write, also check the users and roles, and restart all members at once, which replaces [the key of the tags](#logins).

## TLS

```sh
tailrace serve ... --listen-client-urls https://HOST:2379 \
  --cert-file server.pem --key-file server-key.pem --trusted-ca-file ca.pem --client-cert-auth
```

| Flag | Meaning |
|---|---|
| `--cert-file`, `--key-file` | The certificate of `https` URLs. |
| `--trusted-ca-file` | Clients must present a certificate from one of these CAs. |
| `--client-cert-auth` | The certificate's common name is the user name, over gRPC and JSON alike. A token takes precedence. |
| `--client-crl-file`, `--client-cert-allowed-hostname` | Refuse revoked certificates, and those for other names. |
| `--tls-min-version`, `--tls-max-version`, `--cipher-suites` | `TLS1.2` (the default minimum) or `TLS1.3`, and the suites of the former. |

Peer links need no configuration: they use mutual TLS from the CA that `init` stores in the bucket.
A copy of the prefix has the same CA, so members also [prove that they use the same prefix](operations.md#copies-and-duplicates). That guards against
mistakes, not against someone who holds the copy.

The files are read at each handshake, so replacing them takes effect for the next
connection. While they are invalid, the previous ones stay in use and a warning is logged.
That includes a chain or CA bundle with an incomplete PEM block, unless the one in use has one too. A cut exactly between two blocks looks whole, so replace the files by renaming.
Open connections are not checked again. `tailrace_certificate_expiry_timestamp_seconds` has the time at which they expire.

A `--client-crl-file` with an incomplete or damaged list is invalid. Only `#` comments may follow its last PEM block. While an issuer has fewer lists in the file than before,
its previous revocations stay in use, with a warning. To lift revocations, supply as many lists without them, or restart the member.

For a trial on 127.0.0.1, bash and OpenSSL 3 create a CA and both certificates, valid for 30 days:

```sh
options='-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
leaf='-CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE'
openssl req $options -subj /CN=ca -keyout ca-key.pem -out ca.pem
openssl req $options $leaf -subj /CN=server -addext subjectAltName=IP:127.0.0.1 -keyout server-key.pem -out server.pem
openssl req $options $leaf -subj /CN=root -keyout client-key.pem -out client.pem

etcdctl --endpoints https://127.0.0.1:2379 --cacert ca.pem --cert client.pem --key client-key.pem get greeting
```

## Users and roles

These are etcd's, and are managed with its tools:

```sh
etcdctl user add root && etcdctl user grant-role root root && etcdctl auth enable
etcdctl --user root role add app
etcdctl --user root role grant-permission app --prefix readwrite /app/
etcdctl --user root user add service && etcdctl --user root user grant-role service app
```

| Request | Needs | Decided |
|---|---|---|
| Put, DeleteRange, Txn | permission on every key of both branches, nested ones included | when it is applied, also for a repeated request ID |
| Range, RangeStream | read permission | on the state that answers, for each chunk. A stale read is denied only once the member has caught up, so that needs the store. |
| Watch | read permission | when the watch is created. If the user later loses any read access, the stream ends with `Unavailable` before its next response, and clients create their watches again. An idle watch of `clientv3` on keys that the user may still read can first get a [progress notification](guarantees.md#watches), which covers no revision after a rotation. The stream stays open if the user has regained that access by then. |
| Attaching a key to a lease, renewing or revoking it | write permission on the lease's keys | when it is applied |
| Lock, Election | read and write permission on `<name>/` | at each step |
| LeaseGrant | any user | when it is applied |
| MemberList, Status, listing alarms | any user, or a client certificate that names none | |
| Compact, backups, other Maintenance calls, settings, `top`, `rotate-keys`, changes to users and roles | the `root` role | changes when they are applied; a backup before each message |

Status and a serializable MemberList are stale reads: they work without the store, and a lagging member may allow them after a revocation.
With authentication on, `top`, the default MemberList, Defragment and MoveLeader wait for a read barrier, so they fail without the store.

Passwords are hashed with bcrypt by the member that receives them, and never reach the log. A `hashedPassword` may have a cost of up to 16.

A user holds at most 4,096 roles. A permission check searches each of them, and more than 16 searches for
one key or range count toward the [cost of a write](request-cost.md).

## Logins

Every login checks the password. A wrong password, an unknown user and a user without a password get the same error after the same work:
that of the costliest hash of any user, with a cost from 10 to 16. One costly `hashedPassword` therefore slows every failed login.

`clientv3` logs in again for each stream, and sends its previous token along. A token has a *tag*: an HMAC of the
password. If the token is for the same user and password, even an expired one, the member checks the tag instead of computing a hash.

- The key of the tags is only in the members' memory. They send it to each other encrypted to the public keys in their member records,
  so a token and a copy of the bucket do not make guessing cheaper, even with access to the peer ports. Whoever can **write** the live prefix
  and reach a peer port can join as a member, and then test passwords against a token without a hash.
- A login that waits for a hash is checked by its tag again in its turn, because a new member may have received the key meanwhile.
- After a restart of all members at once, or without peer links, each user needs a hash again, and about ten if many clients share it: for up to 2 minutes, the member
  keeps the tag that it then issued, and checks the user's other token holders against it. Hundreds of distinct users can then outwait short leases, so restart linked members one at a time.
- After one wrong password with a token, a member no longer checks that token's tag, and after eight such tokens no tag of that user.
  Each hash that matches restores one, so online guesses stay as slow as a hash.

Hashes use half of a member's cores:

| Rule | |
|---|---|
| Order | Callers with a token for the same user go first, in turns by user. The others take turns by IP address, and get at least one hash in eight. The connections of one user or address take turns too, as do a proxy's callers. |
| Deadline | A caller whose deadline is too near gets no hash, and times out. |
| Limit | Logins with and without such a token are counted apart from each other and from other calls. Above `--max-inflight-requests` of one kind, a connection with more than an equal share gets `Unavailable`, and at twice as many any that already has a login waiting. |

## Tokens

A token is signed with a key in the replicated state, so every member accepts it, also after a
restart or a wipe. It is valid everywhere for `--auth-token-ttl` (300 s). After that it stays
valid on each member until that member has not seen it for the same time, and on streams that
it opened. Through a [proxy](proxy.md#credentials), each use counts for all members. Over HTTP, send it in the `Authorization` header.

A member dates a token by the later of its own clock and the store's, and checks it by the earlier. Clock skew therefore extends a token's life, and does not shorten it.

Changing the user's password, deleting the user, `rotate-keys`, or disabling and enabling
authentication invalidates a token at once, on every member and open stream. [Outside tokens](#outside-tokens) end only with the first two.
A write names its token's key, which apply checks.

If a rotation or the token's expiry falls between the login of `clientv3` and the creation of its watch, the stream ends with `Unavailable`, and the client logs in again.
A `clientv3` with a fixed `Token` repeats such a watch until the token's expiry and for 3 s more, and then gets `invalid auth token`. Other clients get that at once.

### Outside tokens

With `--auth-token jwt,sign-method=RS256,pub-key=FILE`, members also accept an outside issuer's tokens, with any method that etcd has. `priv-key` works too. The claim `username` names an
existing user. Unlike in etcd, `exp` is required. A token must follow its user's creation and last password change. Adding a deleted name again counts as a password change, as does adding any name once 65,536 different ones have been deleted.
A token whose `iat` is more than 2 s before that change is refused. Otherwise the first row that applies decides:

| The token has | It is refused if |
|---|---|
| `revision`, from 2 to the current auth revision | The change has a higher auth revision. A constant above 1 is unsafe: a refused token becomes valid when the auth revision reaches it. |
| `iat` | It is less than 0.5 s after a password change. So wait 2 s after one before you issue a token. |
| Neither | The password was ever changed. |

A change takes the later of the [log's date](storage.md#time) and its member's clock, so it ends every earlier `iat` unless both are behind or the issuer's clock is ahead. Only `revision` needs no clock.
If one of the two was ahead, new tokens with `iat` are refused until they agree again; before an [upgrade](../../docs/upgrade.md) is finished, that can last until the wrong date.
Any change ends the watch streams that the token had opened.

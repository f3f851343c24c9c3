# 34.1 A client's malformed requests delayed every expiry

Status: fixed. Found by an independent model's check of the fix of [24.2](24.2-wrong-passwords-delay-expiry.md).

**How it showed.** Beside a login with the compression `deflate`, a failed WebSocket upgrade or a JSON login without its body, each every 2 s, an abandoned lease of 3 s lasted up to over 35 s on a new member.

**Cause.** A span begins before its request is validated, and ends as a refusal by default. That of a JSON login also counted the wait for the body as the member's.

**Fix.** Invalid headers, an invalid unary message and a failed upgrade end as the client's error. The span has no hold while the gateway reads a body.

**Limit.** A gRPC login whose message does not follow its headers still counts as delayed, because that message can wait behind the uploads that the member holds back. Such a client adds the failover or reconnect period, and no more.

**Test.** `TestMalformedRequestsDelayNoOtherExpiry` in `internal/api`.

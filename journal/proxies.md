# gRPC and HTTP behind a TLS proxy

0.1.2 preferred HTTP/1.1 in ALPN, so that the protocol alone told gRPC from JSON. Traefik and HAProxy offer both, got HTTP/1.1, and sent gRPC over it.
With HTTP/2 preferred, they send health checks and JSON over the same connections as gRPC.

| Option | Why not, or why |
|---|---|
| net/http's HTTP/2 server and grpc-go's `ServeHTTP`, as etcd does | Proxied clients, which are the usual production case, would lose the transport's speed and its memory budget |
| Choose by a connection's first request | A proxy mixes both kinds on one connection |
| **Plain HTTP as a kind of stream of the transport** | Chosen: one file that adapts a stream to `http.Handler`. A gRPC call pays one prefix comparison. |

Two further cases, of which the first showed only with the real program:

- HAProxy 2.6 with `alpn h2,http/1.1` and without `check-alpn` negotiates `h2` for its check, and then sends HTTP/1.0. The first version marked every member down,
  which 0.1.2 had not done for a GET check. The router now reads three bytes after the handshake and trusts those.
- While no server runs there is no HTTP/2, but `/livez` must answer. ALPN then prefers HTTP/1.1, and such a connection closes after one response, so that no proxy pools it.

etcd answers every OPTIONS with 200, so HAProxy's default check says nothing there. Here it reports readiness. It does not report alarms, because they would take all members out at once.

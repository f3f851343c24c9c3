# 16.5 The proxy never connects through `HTTPS_PROXY`

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** With that variable, gRPC's delegating resolver rebuilds each endpoint without its `ServerName` and attributes. The proxy then expected a certificate for `members`, its resolver's target.

**Fix.** The proxy has its own dialer, which sends CONNECT, so gRPC bypasses that resolver. Another target name would not do: the attributes mark the discovered endpoints, and each member has its own names.

**Tests.** `TestProxyReachesMemberThroughHTTPSProxy` in `tests/proxy`. Case `reports/proxy-behind-https-proxy`.

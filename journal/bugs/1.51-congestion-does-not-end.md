# 1.51 A congestion of the peer links does not end

Status: open

Seven members on links of 100 Mbit/s still fail about 70% of their writes minutes after a burst of 6 s. The log budgets requests but not bytes,
and treats lateness as loss, so it repeats what is still queued. It needs flow control.

A lag of most members [delays the expiry of leases](../lease-failover.md) by up to 10 minutes, which only postpones their loss. No test in the repository shows it yet.

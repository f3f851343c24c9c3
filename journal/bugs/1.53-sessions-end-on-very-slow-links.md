# 1.53 Keep-alive channels close on very slow links

**Open.** With three of five uplinks at 3 Mbit/s under bulk writes, 19 of 140 stock sessions with a TTL of 10 s ended. The cause was not investigated. [The check](../log-mechanisms-check.md) has the method.

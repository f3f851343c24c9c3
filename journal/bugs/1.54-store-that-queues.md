# 1.54 A store that queues beyond its capacity

**Open.** On a machine with a load average of 150-350, three members with the default budget overloaded Azurite and fake-gcs-server, which answer late instead of with status 503. Requests timed out and were repeated, and a restarted member was not ready after 90 s.
The same test passed with `--put-budget 25`. The pace of requests follows refusals and queued bytes, but not the latency of a store that is short of CPU time. That explanation is an inference: the requests were not counted.

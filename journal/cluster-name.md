# How a client knows its cluster

The Go client and the proxy chose the cluster at most of their endpoints, and followed one whose revision looked like a restore.
[Bug 7.1](bugs/7.1-proxy-other-cluster.md) shows that no such rule can work: a stranger and a replacement give the same responses.
So the operator states a name, and the client requires it.

| Where the name lives | Verdict |
|---|---|
| Nowhere: configure the cluster ID | Every restore changes it, so 4,000 services need a new configuration in the emergency. It is accepted too, because it needs nothing from the members and works at feature version 4. |
| `cluster.json` | Backups and data directories lack that object, so two more formats would change. An existing cluster could not get a name without a conditional overwrite, and `rotate-keys` on a member of 0.3 would drop the field. |
| A flag of each member | Members of one cluster could disagree, and a member with a copied configuration would vouch for another bucket. |
| A setting, from feature version 5 | **Chosen.** Every source of a restore has the settings, and `init`, `import`, `restore` and `settings` share one flag. |

The name travels in the probe that each connection already sends, so it costs no request. It only filters the candidates:
a cluster and its restore have the same name, and the majority rule still chooses between them.

- A name that can change can be stale on a member that lags. The client therefore remembers each cluster ID that has reported the name once.
- The cluster ID behind a proxy proves nothing, because the proxy can switch under an open connection. A proxy reports the name that it requires itself.
- A default name, such as the first cluster's ID, would not help: the client would still have to be told.

What remains: a client without a name guesses as before, and a copy that keeps the name passes for a restore.

An independent tester (a model) renamed a cluster while one member was paused. A new client with the old name then wrote to it, in 3 of 3 runs.
A default read before the probe would close that, but a client could then not start its stale reads during an outage of the store.
Preferring the report with the highest position fails if the stale member answers first. It is a documented limit: name a copy at its restore, not afterwards.

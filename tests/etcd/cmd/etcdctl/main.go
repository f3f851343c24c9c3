// Command etcdctl is etcd's unmodified command-line client, at the version in go.mod.
package main

import "go.etcd.io/etcd/etcdctl/v3/ctlv3"

func main() {
	ctlv3.MustStart()
}

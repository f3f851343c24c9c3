// Command etcd is the reference etcd server, at the version in go.mod, for comparisons with Tailrace.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	etcdmain.Main(os.Args)
}

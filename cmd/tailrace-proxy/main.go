// Command tailrace-proxy is `tailrace proxy` without the code of a member, which
// would be over a third of the proxy's resident memory.
package main

import (
	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/release"
	"github.com/nilvane/tailrace/internal/proxy"
)

func main() {
	root := proxy.NewCommand()
	root.Use, root.Version = "tailrace-proxy", "tailrace-proxy "+release.Version
	commandline.ConfigureRoot(root)
	commandline.ExecuteRoot(root)
}

// Command tailrace-proxy is `tailrace proxy` without the code of a member, which
// would be over a third of the proxy's resident memory.
package main

import (
	"cmp"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/proxy"
)

// releaseVersion is set by release builds, with -ldflags "-X main.releaseVersion=...".
var releaseVersion string

func main() {
	root := proxy.NewCommand()
	root.Use, root.Version = "tailrace-proxy", "tailrace-proxy "+cmp.Or(releaseVersion, "(devel)")
	commandline.ConfigureRoot(root)
	commandline.ExecuteRoot(root)
}

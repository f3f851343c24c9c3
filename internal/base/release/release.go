// Package release names the release of this build.
package release

// Version is the release that this source tree is or precedes. Release builds set it with -ldflags -X.
var Version = "v0.5.0-dev"

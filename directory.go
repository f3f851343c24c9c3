package tailrace

import (
	"fmt"
	"os"
	"slices"
	"sync"
)

// usedDirectories are the data directories of this process's members. A file lock
// excludes only other processes, and Pebble's own check compares the spelling of paths.
var usedDirectories struct {
	sync.Mutex
	infos []os.FileInfo
}

func reserveDirectory(path string) (release func(), err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	isSame := func(other os.FileInfo) bool { return os.SameFile(info, other) }
	usedDirectories.Lock()
	defer usedDirectories.Unlock()
	if slices.ContainsFunc(usedDirectories.infos, isSame) {
		return nil, fmt.Errorf("another member of this process uses the data directory %s (stop it, or choose another one)", path)
	}
	usedDirectories.infos = append(usedDirectories.infos, info)
	return func() {
		usedDirectories.Lock()
		defer usedDirectories.Unlock()
		usedDirectories.infos = slices.DeleteFunc(usedDirectories.infos, isSame)
	}, nil
}

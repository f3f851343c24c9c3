// Package resources tests members that are short of memory, descriptors or
// disk space. Tests that need a cgroup or a small file system need root on Linux.
package resources

//go:build !cgo

package member

func configureAllocator() {}

func trimAllocator() {}

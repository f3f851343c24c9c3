//go:build cgo

package member

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void configure_allocator(void) {
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 4 << 20);
}
static void trim_allocator(void) { malloc_trim(0); }
#else
static void configure_allocator(void) {}
static void trim_allocator(void) {}
#endif
*/
import "C"

// configureAllocator keeps memtables out of glibc's arenas. By default the first
// one that is freed raises the threshold, and each thread's arena then retains some.
func configureAllocator() { C.configure_allocator() }

// trimAllocator returns the free pages of all arenas to the kernel.
func trimAllocator() { C.trim_allocator() }

package cacheline

import "unsafe"

const lineBytes = 64

// PrefetchObject is Prefetch for each cache line of object, which may be nil.
func PrefetchObject[Object any](object *Object) {
	if object != nil {
		prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// PrefetchSlice is Prefetch for each cache line of elements.
func PrefetchSlice[Element any](elements []Element) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

func prefetchRange(start unsafe.Pointer, byteCount uintptr) {
	lastOffset := max(byteCount, 1) - 1
	for offset := uintptr(0); offset < byteCount+lineBytes-1; offset += 3 * lineBytes {
		Prefetch(unsafe.Add(start, min(offset, lastOffset)), unsafe.Add(start, min(offset+lineBytes, lastOffset)), unsafe.Add(start, min(offset+2*lineBytes, lastOffset)))
	}
}

package registry

// SetDiskShort sets Progress.IsDiskShort, which SetProgress leaves unchanged.
func (r *Registry) SetDiskShort(isShort bool) {
	r.mutex.Lock()
	r.progress.IsDiskShort = isShort
	r.mutex.Unlock()
	r.heartbeatRequested.Notify()
}

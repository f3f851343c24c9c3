package replay

// Limits fits a Source into a process that has other work. The zero value suits a tool.
type Limits struct {
	// PendingGroupCount bounds the memory of ReadLog, at about 4 MiB each.
	PendingGroupCount int
	CacheSize         int64
	// CheckSpace may refuse the download of a checkpoint.
	CheckSpace func(byteCount int64) error
}

func (l Limits) checkSpace(byteCount int64) error {
	if l.CheckSpace == nil {
		return nil
	}
	return l.CheckSpace(byteCount)
}

package catalog

// CountFinished returns the number of checkpoints that were verified or cancelled.
func (c Catalog) CountFinished() uint64 { return c.LastID - min(c.Pending.ID, 1) }

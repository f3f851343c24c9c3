package datadir

const (
	suspectsName = "suspect-chunks.json"
	// maxSuspectCount exceeds the number of verified checkpoints, so that restores cannot cycle through damaged ones.
	maxSuspectCount = 8
)

// LoadSuspectChunks returns the keys of the chunks at which the latest downloads have failed.
// They only prompt a check, so a file that cannot be read counts as empty.
func (d *Directory) LoadSuspectChunks() (keys []string) {
	_ = d.readJSON(suspectsName, &keys)
	return keys
}

// AddSuspectChunk adds key to the result of LoadSuspectChunks.
func (d *Directory) AddSuspectChunk(key string) error {
	keys := append(d.LoadSuspectChunks(), key)
	return d.writeJSON(suspectsName, keys[max(len(keys)-maxSuspectCount, 0):])
}

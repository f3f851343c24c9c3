package main

// A hole fails Pebble's checksum, so these make an undamaged member fail, or discard its state.
const failedState = "promise 2|progress|no guard fires"

var downloadBugs = []bug{
	// The same failure to serve counts under promise 1 if it follows the final wipe of all members.
	{"download-takes-hole-as-local", failedState + "|promise 1.*answered a write and a read", []substitution{{"replica/backfill/ranges.go",
		"return file == nil || file.isLocal(extent.Start, extent.End)", "return file == nil || extent.Start > 0"}}},
	{"download-skips-chunks", failedState, []substitution{{"replica/backfill/chunks.go",
		"!file.hasChunkOnDisk(chunk.index)", "chunk.index%2 == 0"}}},
}

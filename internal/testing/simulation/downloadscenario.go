package simulation

import (
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"time"
)

// FirstDownloadSeed and the further seeds below FirstMirrorSeed have enough data for a restored member to serve during its download.
const FirstDownloadSeed = 9_000_000_000

// focusOnDownloads adds large values and frequent wipes to the other faults.
func (s *scenario) focusOnDownloads(random *rand.Rand) {
	if s.LeaseFault != "" || s.HasMemorySnapshot || s.IsTruncationFocused {
		return // These exclude wipes.
	}
	s.HasLargeValues, s.KeyCount, s.MaxThinkTime = true, 24, min(s.MaxThinkTime, s.Duration/40)
	s.Checkpoints.ChunkSize, s.MaxFaultInterval = chooseOne[int64](random, 500, 1024), min(s.MaxFaultInterval, 3*time.Second)
	s.ListPageSize = 1000
	wipes := slices.DeleteFunc(listFaults(), func(candidate fault) bool { return candidate.name != "wipe" })
	s.Faults = append(s.Faults, slices.Repeat(wipes, 1+len(s.Faults)/2)...)
}

// drawIncompressiblePadding returns text of up to 4 KB.
func drawIncompressiblePadding(random *rand.Rand) string {
	padding := make([]byte, random.IntN(3000))
	for index := range padding {
		padding[index] = byte(random.Uint32())
	}
	return base64.StdEncoding.EncodeToString(padding)
}

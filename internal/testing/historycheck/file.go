package historycheck

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const formatVersion = 2

type document struct {
	FormatVersion int
	History       History
}

// WriteFile stores the history as JSON with gzip.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(document{formatVersion, *h}), compressor.Close(), file.Close())
}

// ReadFile loads what WriteFile stored.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("decompress %s: %w", path, err)
	}
	var stored document
	if err := json.NewDecoder(decompressor).Decode(&stored); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if stored.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, stored.FormatVersion, formatVersion)
	}
	return &stored.History, nil
}

package objectstore

import "strings"

const selfTestKeyPrefix = "selftest/"

// IsSelfTestKey reports whether key belongs to a running or interrupted self-test.
func IsSelfTestKey(key string) bool { return strings.HasPrefix(key, selfTestKeyPrefix) }

// FormatSelfTestKey returns the key of the self-test object called name.
func FormatSelfTestKey(name string) string { return selfTestKeyPrefix + name }

package keyrange

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGetGroup(t *testing.T) {
	for key, expected := range map[string]string{
		"/registry/pods/default/web": "/registry/pods/", "/noisy/17": "/noisy/", "jobs/": "jobs/", "cache:user:7:name": "cache:user:",
		"session17": "session", "/top": "/top", "17": "", "": "",
	} {
		assert.Equal(t, expected, string(GetGroup([]byte(key), 2)), key)
	}
}

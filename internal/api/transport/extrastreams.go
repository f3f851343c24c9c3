package transport

import "golang.org/x/net/http2"

// addStreamsIfStalled raises a full connection's limit once. Its client could otherwise
// start no call at all, not even one that does not depend on what has stalled.
func (c *connection) addStreamsIfStalled() {
	config := &c.server.config
	if c.callCount < config.MaxStreams || c.extraStreamCount > 0 || c.phase != phaseOpen || config.IsStalled == nil || !config.IsStalled() {
		return
	}
	c.extraStreamCount = config.MaxStreams/8 + 1
	c.writeSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(config.MaxStreams + c.extraStreamCount)})
}

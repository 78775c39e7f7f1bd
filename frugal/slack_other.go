//go:build !linux

package frugal

// Slacken does nothing here, since only Linux has timer slack.
func Slacken() {}

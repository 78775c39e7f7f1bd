//go:build !linux

package disk

import "errors"

// SyncVolume implements FS.
func (*Dir) SyncVolume(string) error { return errors.ErrUnsupported }

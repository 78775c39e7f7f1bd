//go:build !linux && !darwin

package tcpqueue

import "errors"

func queued(uintptr) (int, error) { return 0, errors.ErrUnsupported }

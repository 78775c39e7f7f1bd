//go:build !linux && !darwin && !js

package files

import "errors"

func queued(uintptr) (int, error) { return 0, errors.ErrUnsupported }

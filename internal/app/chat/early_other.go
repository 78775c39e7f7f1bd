//go:build !linux

package chat

import "os"

// typedEarly is needed only on Linux: see cookedLine.
func typedEarly(*os.File) int { return 0 }

//go:build !linux

package dedicated

import "context"

func keepHugePages(context.Context) {}

//go:build !unix

package main

import "kestrel.example/skein"

// wakeOnContinue does nothing, since this system has no SIGCONT.
func wakeOnContinue(*skein.Node) (stop func()) { return func() {} }

//go:build !unix

package rawudp

// This stops the build, and the compiler quotes the text.
var _ int = "skein-lab needs Linux, macOS or another Unix: on Windows, build it in WSL"

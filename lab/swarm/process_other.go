//go:build !linux

package swarm

import "syscall"

// childAttributes gives a child its own process group. That keeps the terminal's signals from it, and
// has the kernel hang up on it if the lab dies while it is stopped.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

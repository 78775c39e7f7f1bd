package main

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	. "kestrel.example/skein/internal/nodetest"
)

func TestNodeStopsWithStatus0OnAFullDisk(t *testing.T) {
	t.Parallel()
	d := startNode(t, t.TempDir())
	channel := d.join(Found(t))
	Check(unix.Prlimit(d.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	reply := Must(d.do("POST", channel+"/pause", "", ""))
	if Check(reply.Body.Close()); reply.StatusCode != 507 {
		t.Fatalf("the disk is not full: %s", reply.Status)
	}
	Check(d.Process.Signal(syscall.SIGTERM))
	d.exits(t, 0, "the disk is full")
}

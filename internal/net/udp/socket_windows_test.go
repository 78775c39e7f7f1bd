package udp

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/windows"
)

func TestWinsocksErrorsStartNAT64(t *testing.T) {
	for _, errno := range []error{windows.WSAENETUNREACH, windows.WSAEHOSTUNREACH, windows.WSAEADDRNOTAVAIL} {
		if !unroutable(&net.OpError{Op: "write", Err: os.NewSyscallError("wsasendto", errno)}) {
			t.Errorf("%v is not taken for the lack of a route", errno)
		}
	}
}

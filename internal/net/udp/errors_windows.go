package udp

import "golang.org/x/sys/windows"

// Winsock has numbers of its own. Those that package syscall gives the Unix names are made up, and match nothing.
var (
	unroutableErrors = []error{windows.WSAENETUNREACH, windows.WSAEHOSTUNREACH, windows.WSAEADDRNOTAVAIL}
	defunctErrors    = []error{windows.WSAENOTCONN, windows.WSAESHUTDOWN, windows.WSAECONNABORTED}
)
